# A peek that is sent seconds after a write is put ahead of it

**Found by** an independent test, with an altered coordinator.

**How it showed.** The leader kept an `Apply` back through several epochs, and had a `Peek` certified that was made 3.4 s later. With a delay of 0.8 s, peeks passed and nobody had any record. No claim counted a late peek either.

**Cause.** A peek's name is no claim, and it leaves no entry on its record. The bar, the delay records, the receipts and the audit all went by claims and entries.

**Fix.**

- `clearance.LatestSends` counts a peek as a request for its record, so the bar and the delay records do too.
- From rules 6 the ledger remembers when names were last peeked, and a write's receipt takes that time. A peek that was sent before the write's frame can still be later than its call, as for a post. The receipt then adds a nanosecond to the write's own time, and the record says "up to".
- From rules 6 audits and claims count peeks as reads. Earlier logs keep their counts, so that an arbiter gets the figures that were claimed.

A leader of 0.6.0 asks no witness whether a peek may pass a write that it lacks. So under rules 5 a peek is barred only by a write that the leader has been offered. Otherwise an honest leader could lose epoch after epoch.

**Tests.** The peeks in `liar/verbs_test.go`, `TestAWritesReceiptShowsThePeeksAheadOfIt`, `TestPeeksOutlastOtherPeeksAndALoadButNoUndo` and `TestALatePeekIsClaimed`.

**Cost.** A shard that has never been peeked pays one comparison for each ticket. In others, an exclusive ticket costs a checksum and two look-ups for a minute after any peek. A checkpoint grows by up to 48 KiB.

**Other designs.** An entry for each peek would change the chain that four languages check, and a time in each record would cost memory for all records and miss absent ones.
The table holds 4,096 names. Forgetting the rest would let a heavy load of peeks hide one, so their latest time stands for every name. That can only make a record too large.
