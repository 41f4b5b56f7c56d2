# Each orderly restart of an agent left some `Apply`s unknown

**Found by** an independent test.

**How it showed.** Twenty restarts under load gave over a hundred unknown outcomes, with "the agent is stopping".

**Cause.** The agent refused requests from the moment of the signal. A write that crossed the notice got that refusal, which has no proof.

**Fix.** A stopping agent still takes writes that have a nonce. It ends once it has nothing under way, and its callers have hung up or had a second to do so. Reads and locks are refused at once, since they move by themselves. Workers need no change.

**Test.** `TestAStoppingAgentTakesTheWritesThatCrossItsNotice`.

**Cost.** An agent with idle workers takes a second longer to stop. An agent of 0.6.0 still refuses, so its own replacement can leave writes unknown.
