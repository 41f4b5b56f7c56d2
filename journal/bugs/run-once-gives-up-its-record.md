# `run --once` gave up recording a job that had succeeded

Found by an independent test of the commands.

**How it showed.** The coordinators were away for 16 s, and the job succeeded meanwhile. `run` exited 74 after one lease, and a waiting host did the job again.

**Cause.** The commit had a time limit of one lease. That dated from when no lock outlasted a lease of silence, which [respites](no-standby-loses-locks.md) have changed.

**Fix.** The commit has no limit. After a lease `run` says what it waits for. A signal ends the wait a lease later.

**Test.** `TestASuccessIsRecordedAfterAnOutageLongerThanTheLease`.

**Cost.** In an outage `run --once` ends only once the shard is back, as it would while it waited for the lock. It still exits 74 if the lock is lost before the commit has left.
