# A call that waited to be accepted was dated too late

**Found by** a reading of the agent's dating of calls, and then reproduced on a local cluster.

**How it showed.** With a retention of 5 s, a job was paid. Callers that stopped halfway through their requests then took all 64 of the agent's open files.
A repeat without `firstTried` lay in the socket's queue for 80 s, and was paid again.

**Cause.** Such a call is dated when it is read, or from before a pause of the agent. An agent that runs but cannot accept saw no pause.

**Fix.** The time from a failed accept until the socket's queue is next empty counts as a pause.

**Tests.** `TestACallThatWaitedToBeAcceptedIsDatedFromBeforeThat` and `TestAnAgentThatCouldNotAcceptDatesItsCallsFromBeforeThat`. On real processes the repeat now pays nothing.

**Cost.** After 54 s of that, a busy shard [refuses new jobs without `firstTried`](fresh-job-refused-on-busy-shard.md), as after a pause.
