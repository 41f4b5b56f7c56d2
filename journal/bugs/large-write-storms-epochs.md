# One large write over a leader's thin link stopped the shard

Found by an independent test of slow links. The first release has it too.

**How it showed.** The coordinators are behind 30 Mbit/s. After one `Apply` of 1 MiB there are 39 to 48 failovers in 40 s, and the shard does not serve. A write of 128 KiB causes none.

**Cause.** Every witness offered the whole frame, and the batch took it back to each. Those eleven copies silenced the leader for 3 s.
The witnesses offered it again to each new leader, and their view changes waited behind it.

| tried | failovers in that case |
|---|---|
| Time for eleven copies of an offer | 31. The leader's silence and its view changes have limits of their own. |
| Stop all the leader's clocks while any large frame fills its link | 0. But a leader with a worker's key could send such frames without end, and never be replaced. |
| Stop them only for a frame that the leader has inherited | 1 or 2, and a cheating heir could stall for 11 s a MiB. |
| **Keep the frame's bytes out of the rounds** | 0, also at 15 Mbit/s, with the client on the leader's side, and with eleven such writes in a row. |

**Fix** (`coordinator/spread.go`). A witness offers a large frame by its name, and the leader fetches one copy if it has none. It gives the frame to the witnesses [in pieces](thin-witness-stalls-large-write.md), while batches go on.
Once f+1 have it, it cuts the batch and sends it to those without the frame's bytes. The others get that batch from their peers. No clock of the leader is stopped any more.

Naming only the open frame halved the rate at which a far leader takes a queue of them, which `TestOneWorkersLargeRelaysCostAnHonestLeaderNothing` noticed. So a witness also names the next.

**Tests.** `TestALargeWriteOnThinLinksCostsNoEpoch`, `TestALargeFrameCrossesTheLeadersLinkSeldom`, `TestALargeFrameThatIsLostOnItsWayComesAgain`, `TestAnInheritedLargeFrameBuysALeaderNoTime` and `TestAReopenedOfferWaitsBehindALargeFrame`.

**Cost.** Three new messages between servers. A large frame waits a millisecond or more for each of f+1 copies, and a round trip more if only witnesses have it. A witness keeps up to 16 MiB of such frames.

**What that left.** An offered frame has a second, and one more for each MiB. A link on which its few copies need longer cannot be told from a leader that withholds it.
At 8 Mbit/s the write often costs 2 failovers. At 4 it mostly costs 2 to 6, but up to 21, and the shard serves again after 6 to 33 s. At first there were 49 and no end, since each new leader fetched the frame again. So a coordinator now keeps its last two beyond its term.
The leader now [gets more time while a copy is seen to travel](../thin-links.md), and `TestALargeWriteOnVeryThinLinksStopsNoShard` allows no failover and no record.
