# One large write over a leader's thin link stopped the shard (partly open)

Found by an independent test of slow links. The first release has it too.

**How it showed.** The coordinators are behind 30 Mbit/s. After one `Apply` of 1 MiB there are 39 to 48 failovers in 40 s, and the shard does not serve. A write of 128 KiB causes none.

**Cause.** Every witness offers the whole frame, and the batch takes it back to each. A leader's time for an offer (`hold/records.go`) covers one copy each way, and not eleven.
The witnesses offer it again to each new leader, and their view changes wait behind it.

| tried | failovers in that case |
|---|---|
| Time for eleven copies of an offer | 31. The leader's silence and its view changes have limits of their own. |
| Stop all the leader's clocks while any large frame fills its link | 0. But a leader with a worker's key could send such frames without end, and never be replaced. |
| **Stop them only for a frame that the leader has inherited** | 1, in three runs of three. The shard served again after 6 to 9 s. |

**Still open.** The first leader is replaced, and the gap can cost locks. The cure is to offer a large frame by its digest, and let the leader fetch one copy.

**Test.** `TestALargeWriteOnThinLinksDeposesNoSuccessor`, in which the shard granted nothing before. It marks the first failover as expected to fail.

**Cost.** A cheating leader that inherits a large frame can stall its shard for 11 s a MiB, once in its epoch, with five witnesses.
