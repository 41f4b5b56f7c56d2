# A commit that a full shard refuses frees the id of a job that has acted

**Found by** an independent test of the clients, which compared their answers with an exact model while shards filled and emptied.

**How it showed.** A job held its id and a record, and sent a letter. The shard filled. Its commit changed `open` to `sent!`, and got `ErrFull`. `MarkFailed` then gave `not_found`. Once there was room, a redelivery sent a second letter. With `sent` as the value, the commit was saved.

**Cause.** A full shard [always has room for an id that it has granted](full-shard-repeats-outside-job.md), but [judges the records of its commit](full-shard-refuses-a-running-job.md) like any others. The ledger leaves the locks held after a refusal. The client then releases them, in `Session.answered` and, across shards, in `span.Request.decided`. So the job has no second chance to save its id.

**Not fixed.** No fix has been built. Each of these would break another promise or leave a part of the bug:

| option | what is wrong with it |
|---|---|
| Keep the grant after `ErrFull`, as after `ErrTooLarge`, so that the job can mark its id. | `Commit` promises to end the grant. A program that relies on that would keep its locks for as long as it lives. |
| Have the client mark the id as failed. | An error promises that nothing was written. The agent cannot tell a letter from a plain transfer, which would need a new id. |
| Keep the locks, and send the commit again until there is room. | The call would hang, and its locks could block the deletions that make room. |
| Let tickets from before the shard filled add 256 bytes a record, as pins may. | It breaks nothing, and covers balances and marks. Longer values are still refused, and so is a record in a shard that was already full. |

**Test.** [`test/known/full-shard-frees-a-held-id`](../../test/known/full-shard-frees-a-held-id) is expected to fail.
