# A rare overtaking leaves no delay record (open)

Found by [trying the hold rule as its opponent](held-writes-review.md).

**How it shows.** The leader holds one write for 200 ms, and stamps a later read ahead of it. The read's answer waits as long, and the write's certified receipt says how far it was overtaken. But no witness signs a record.

**Cause.** Unless the leader logs a countersignature that followed the offer, a record needs a habit of overtaking.

**What failed.** Both of these record the test's write.

| a record for | honest cases that then got one |
|---|---|
| every overtaking | a far leader, a slow leader beside a fast clock, lost offers, a witness that cannot reach the leader, and two pauses |
| every overtaking by more than 40 ms | a far leader, a slow leader beside a fast clock, and two pauses |

No rule can tell them apart. A leader that ignores the writer's and the witnesses' links for 200 ms sends the same messages, at the same times, as one whose links stall.
So a record of each overtaking is also a record of each such stall.

**Test.** `TestOneOvertakenWriteStallsTheReadAndIsRecorded`, which is expected to fail.
