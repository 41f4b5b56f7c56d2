# A caller whose clock was ahead had a job paid twice by a paused agent

Found by an independent test of the [fix for a paused agent](bug-paused-agent-pays-twice.md).

**How it showed.** A paid job was delivered again near the end of the retention, to an agent that was paused for 72 s. Its `firstTriedMs` was 20 s ahead, and it was paid again. Without that field it was refused.

**Cause.** The agent took the caller's time in place of its own note of the pause.

**Fix.** It takes the earlier of the two.

**Test.** `TestARetryKeepsItsFirstTrysWatchOnTheID`.

**Cost.** Just after a long pause, a busy shard [refuses new jobs](bug-fresh-job-refused-on-busy-shard.md) that give a time too.

**What it leaves.** Only the caller knows the time between its tries. A clock that is ahead hides as much of that, and one that is behind by the retention has every job with an id refused.
Both are open, as `fast-caller-clock-hides-retries` and `slow-caller-clock-refuses-jobs`. The end of the test above shows a second payment, and `TestACallerWhoseClockIsBehindIsServed` the refusal. Both are expected to fail.
No fix was tried. From one time of day the agent cannot tell a wrong clock from a late try. The caller would have to send its present time too, which is a new field in the API and in the wrappers.
