# After a restore to a cut, a `run --once` job paid again

Found by an independent test of the manual. [too-old-then-paid](too-old-then-paid.md) had admitted it.

**How it showed.** A job under `run --once` paid outside the cluster. The cluster was restored to a cut before it, to undo a bad write. The job came again, and paid again with status 0.
So did any job that held a record and wrote none: `MarkDone` under a lock, or an `Update` that only sends a letter.

**Cause.** A restore keeps a later job done only if it has no write to take back. It went by the memo, which said so only of a job that had named no record. One that held a lock had the memo of a payment.

**Fix.** Any commit under held locks that sets and deletes no record writes ending 5, with its usual digests. Every rule since rules 3 reads that as done, so the ledger is unchanged. The restore keeps each id with that ending.
It also keeps one whose digest is that of `run`, which covers the archives of earlier releases.

A `Delete` of a record that has no value is no write in the log, but its job is taken back all the same: at the cut the record may have had one.

**Test.** `TestARestoreToACutRepeatsNoJobThatActedElsewhere`, and two rows of `TestARestoreToACutKeepsLaterJobsStopped`.

**Not chosen.** The replay could see for itself that a commit wrote no record. But a commit across shards would need a join over every shard's log, a saved state after a gap does not tell, and it would take the idle `Delete` for work done elsewhere.

**Cost.** A job that wrote nothing because of what the bad job had written stays done, as a refused one stays refused. So does a `run` whose program wrote through other commands. Both need a new id.

**What is left.** A job that both acts elsewhere and writes a record is taken back with its write, as the manual says. The jobs of clients of 0.5.0 and earlier were [fixed later](cut-repeats-an-old-job.md).
