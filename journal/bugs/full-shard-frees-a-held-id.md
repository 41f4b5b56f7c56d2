# A commit that a full shard refuses frees the id of a job that has acted

**Found by** an independent test of the clients, which compared their answers with an exact model while shards filled and emptied.

**How it showed.** A job held its id and a record, and sent a letter. The shard filled. Its commit changed `open` to `sent!`, and got `ErrFull`. `MarkFailed` then gave `not_found`. Once there was room, a redelivery sent a second letter. With `sent` as the value, the commit was saved.

**Cause.** A full shard [always has room for an id that it has granted](full-shard-repeats-outside-job.md), but [judges the records of its commit](full-shard-refuses-a-running-job.md) like any others. The ledger leaves the locks held after a refusal. The client then releases them, in `Session.answered` and, across shards, in `span.Request.decided`. So the job has no second chance to save its id.

**Fix.** It has three parts, since no one of them is whole:

| when | what happens |
|---|---|
| The shard of a record that the job may write is full when it asks. | Under rules 4 the shard warns the request, as it does a pin. `Acquire` gives the locks back and returns `ErrFull`, before the job acts. |
| The shard fills later, and the commit adds up to 256 bytes a record. | It is saved. Under rules 4 every holder that asked in time has the room that pins had, within the same bound. |
| It adds more. | The refusal leaves the locks held, so the client commits again, with only the ids, as failed. `Commit` gives `ErrFull`, and a repeat `ErrJobFailed`. Across shards that is one transfer too. |

Commands are spared the first and the last: `run` writes no record, and `put` and `delete` do nothing elsewhere.

**Dropped on paper.**

| option | what is wrong with it |
|---|---|
| Keep the grant after `ErrFull`, so that the job can mark its id. | `Commit` promises to end the grant. A program that relies on that would keep its locks for as long as it lives. |
| Only mark the id as failed. | A plain transfer with its id in a healthy shard would lose that id at each try, for as long as the other shard is full. |
| Keep the locks, and send the commit again until there is room. | The call would hang, and its locks could block the deletions that make room. |
| Give earlier jobs a reserve for long values. | Any reserve runs out, so the last part is needed anyway. |

**Cost.** A full shard refuses a job whose id is in another shard, even if it would have added nothing. A job under `Acquire` that has done nothing elsewhere, and is caught with a long value just as the shard fills, needs a new id.
Five tests changed: three refused commits now have a value of 257 bytes, and two requests expect the warning.

**Tests.** `TestNoJobActsTwiceBecauseItsShardHasFilled`, `TestAJobKnowsAtItsGrantThatOneOfItsShardsIsFull`, and `TestOnlyAHolderThatAskedBeforeItsShardFilledMayAddALittle` under rules 3 and 4.
