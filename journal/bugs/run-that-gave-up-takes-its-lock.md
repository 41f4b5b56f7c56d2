# A command that gave up in an outage was granted its lock afterwards

Found by an independent test of the commands.

**How it showed.** Two of three witnesses were paused for 4 s. `run --lease 5m` exited 75, and once they returned its dead session held the lock for five minutes.

**Cause.** The release never left the client. The request and its renewals had filled the pipeline, which only an answer empties.

**Fix.** A closing session that misses answers frames its releases at once, whatever the pipeline holds. It also gives them to the witnesses, who have its writes and would offer those to the next leader.
Commits that have not left still stay, so that their outcome is known.

**Test.** `TestAClientThatClosesInAnOutageLeavesNoLock`, with the witnesses or the coordinators away for up to 15 s.

**Cost.** One more frame for a client that closes in an outage. A client that reaches nobody still leaves its locks until their lease ends.
