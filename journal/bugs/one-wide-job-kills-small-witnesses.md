# One job of 16,384 records kills witnesses of 256 MiB, and again at every start

**Found by** an independent test of 0.6.0.

**How it showed.** Nodes of 256 MiB hold 28,000 records of 2,000 bytes. One `Apply` overwrites 16,384 of them. The witnesses passed their memory and were killed, and again each time that they replayed it: 22 deaths in half a minute.

**Cause.** Each old value under 4 KiB was copied into the part, the undo and the feed's notes. Those lists double, and the part and the notes were then cloned. The allowance counts one copy, and always admits its last request.

**Fix.** Each of the three lists takes copies up to 1 MiB. After that it refers to values of 256 bytes or more, as it always has to long ones, and all three share one copy (`ledger/shared.go`). No rule or format changes, so the fix also starts a node that 0.6.0 has left in that loop.
The witnesses of that test now peak at 177 MiB, from 160 before the job, and the coordinator at 163.

With a reader of the feed, the step's page took three more copies while it was saved. From rules 6 it comes [in pieces](pinned-netting-job-leaves-a-feed-gap.md).

**Test.** `TestAWideJobCopiesItsValuesOnce` counts what the job allocates, and reads each value back from the part, the feed and the undo.

**Cost.** An allocation and a look-up for each such value after a list's first MiB. A batch of shorter values pays one comparison for each.

**Dropped on paper.**

| option | why not |
|---|---|
| Keep all values from 256 bytes up outside the arena, so that none is ever copied | The collector would have an object to look at for each record, and every write would allocate. |
| Move a value out of the arena when a wide request meets it | Reads alone could then double the records' memory, since the arena gives none back. |
| Refuse a job whose copies do not fit | The manual allows this one on such a node. |

**Left.** The shared copy is found by comparing bytes, so no write has to remember to drop it. It lasts for one batch: a request that is granted in one and writes in the next has two copies until its reply is read.

With the tests of the worst case back at 16,384 records, [one more load](wide-locks-pass-the-allowance.md) passes the allowance.
