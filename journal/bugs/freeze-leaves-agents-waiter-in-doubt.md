# In a freeze, a waiting transfer behind an agent was saved and ended as unknown

**Found by** an independent test.

**How it showed.** A transfer across shards waited for a record when a freeze began. It was then saved, but its worker was told that the agent had no proof from every shard.

**Cause.** A pin that a frozen shard has drawn is written only by its home's word, so the pin's own commit is answered "orphaned". The session ended the call at that answer. The entries that prove the write came a round later, and the agent had answered by then.

The first guess was that the agent never gets those entries, and that workers would need a new kind of proof.

**Fix.** A pin whose call gathers a proof stays under way until the home's outcome has closed it.

**Test.** `TestAnAgentProvesATransferThatWaitedInAFreeze`.

**Cost.** Such a call waits for the parcels between the two shards.

**What is left.** By reading, a job that only reads some record can still be unknown there. Its worker wants a commit's echo with the answer 0 from the pin's shard, and gets "orphaned". That answer also shows that the pin was held, so the checks of all four languages could take it. That was not tried.
