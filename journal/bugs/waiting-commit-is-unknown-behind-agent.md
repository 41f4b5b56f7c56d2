# Behind an agent, a saved commit that had waited for room ended as unknown

**Found by** an independent test.

**How it showed.** On witnesses of 256 MiB, large commits across shards that also read a record were saved and reported as unknown.

**Cause.** Each try of a commit is echoed under one tag. The worker goes by the first echo, which said "overloaded".

**Fix.** The agent leaves those echoes out of the proof. To pass over them in the checks would have needed four languages, and helped no worker of 0.6.0.

**Test.** `TestAnAgentProvesACommitThatHasWaitedForRoom`.

**Cost.** None.
