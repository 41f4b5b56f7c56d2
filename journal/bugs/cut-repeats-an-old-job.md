# After a restore to a cut, an old client's job ran again

It was what [the fix for `run --once`](cut-repeats-a-run-job.md) had left.

**How it showed.** A client or agent of 0.5.0 or earlier took a lock, acted elsewhere and called `MarkDone`. After a restore to an earlier cut the id was free, and the job ran again.
Also, `restore` named a later id as the first write dropped even when it kept that id.

**Cause.** Those clients saved one memo for every job under held locks, and the restore went by the memo alone. It looked for the first dropped write before it knew which ids it would keep.

**Fix.** Such a memo has a digest of names and none of changes, so the restore knows when to ask the log.

| what the log shows | the id |
|---|---|
| The request that wrote the id also wrote a record. | is taken back, as before |
| It was part of a transfer across shards, whose decision writes a record in any shard. | likewise |
| Neither. | stays done, and is listed |
| It was a pin, and the archive lacks its decision. | gets `ErrTooOld`, and is listed |
| Only a saved state after a gap has the id. | gets `ErrTooOld`, and is counted, since a state has no names |

The earlier page rejected this for needing a join over all shards. But a decision carries every leg's writes, and homes are replayed before their pins, so the join is one map.

**Test.** The three tests of `silent_test.go`, and `TestAnIDThatARestoreKeepsIsNotTheFirstWriteDropped`.

**Cost.** An old client's job that only deleted a record with no value stays done, though the record may have a value at the cut. Its id is in the list.
In a gap, old clients' payments are taken back and their ids stay stopped, so they need new ids. The map has an entry for each of their jobs whose id is alone in its shard.
