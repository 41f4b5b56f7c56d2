# A rare overtaking leaves no delay record

Found by [trying the hold rule as its opponent](../held-writes-review.md).

**How it shows.** The leader holds one write for 200 ms, and stamps a later read ahead of it. The read's answer waits as long, and the write's certified receipt says how far it was overtaken. But no witness signs a record.

**Cause.** Unless the leader logs a countersignature that followed the offer, a record needs a habit of overtaking.

**What failed.** Both of these record the test's write.

| a record for | honest cases that then got one |
|---|---|
| every overtaking | a far leader, a slow leader beside a fast clock, lost offers, a witness that cannot reach the leader, and two pauses |
| every overtaking by more than 40 ms | a far leader, a slow leader beside a fast clock, and two pauses |

No rule can tell them apart. A leader that ignores the writer's and the witnesses' links for 200 ms sends the same messages, at the same times, as one whose links stall.
So a record of each overtaking is also a record of each such stall.

**A fence failed too.** An honest leader can notice that it hears no witness. So it was made to stamp a request only once it had the certificate of a batch that it had cut at most 20 ms before that request came,
and with it every earlier offer. Witnesses recorded each overtaking by more than 40 ms, and gave up on the leader. Slow links then let no read overtake, and a far leader got no record. But:

- A slow leader beside a worker's fast clock still got one. Only the reader's clock says when a read was sent. Making reads wait for the witnesses' clocks instead would let a wrong clock stop grants.
- A request pays a second round unless a certificate is that fresh, which it never is in a quiet shard, on long links or under overload. Mean times of a lone read, in the simulator:

| delay from the witnesses to the leader | without the fence | with it |
|---|---|---|
| none | 2.9 ms | 4.9 ms |
| 30 ms | 33 ms | 51 ms |
| 120 ms | 130 ms | 237 ms |

**Fix.** Both attempts looked for a record that blames. One that blames nobody need not tell the two apart. The worker signs the certified receipt with its own times, and saves it (form 12).

- It counts from the call, since a leader can have a write refused or kept in its client.
- One postdated request hides a record's true send times until its date. The record then gives an upper bound, and is ranked apart from exact ones.
- It holds a path to the receipt and not the delivery, which a leader could make too large. It does not need the header's signature, which a leader could garble.
- Files are kept by size, so that many small overtakings push out no large one.

The witnesses' count of a habit stays: it is the only record that names a leader which feigns distance.

**Cost.** A comparison for each exclusive ticket. A session that is overtaken signs, checks and saves at most two records a second.

**Tests.** `TestOneOvertakenWriteStallsTheReadAndIsRecorded` now asks for the worker's record in place of a witness's. See also `liar/overtaking_test.go` and `TestAWorkerSavesAnOvertakingAndAnOutsiderChecksIt`.
