# A wrapper's retry paid a redelivered job twice

Found by reading the [fix for calls that wait](waiting-redelivery-pays-twice.md).

**How it showed.** With a retention of 100 s, a job was delivered again 90 s after it was paid. The agent was down for the next 80 s, and the Python wrapper's retry then paid it again.
So did a first try that lay for as long in the socket of a paused agent.

**Cause.** The agent began its watch on the id when a request arrived. `firstTriedMs` guarded only a commit since the first try, and not one before it.

**Fix.** The watch begins at `firstTriedMs`, which the wrappers now send with the first try too. A call that does not wait, in the agent or with `--no-wait`, is dated in the same way.
The agent's own limit is at least a minute, so that a short retention refuses no first try.

`Update` and the commands already had one watch for all their tries. The settlement example repeats nothing.

**Test.** `TestARetryKeepsItsFirstTrysWatchOnTheID`. On real processes both jobs were paid twice before, and once after, and a third that had not been paid went through.

**Cost.** The wrappers need this release's agent for any job with an id.
