# Which open bugs are true limits

A review of the design named 13 known issues as limits, so that they would stop attracting patches. Calling a bug a limit also ends the search for a cure.
So we asked of each whether any design could do better, and moved it to [the limits](../docs/limits.md) only if none could. Three moved, one was mended, and nine stayed open. A second reader moved two of the three back.

| issue | the review's argument | verdict |
|---|---|---|
| [vouch-waits-for-silent-peers](bugs/vouch-waits-for-silent-peers.md) | A slow peer and a dead one look alike. | Open again. Some wait is a limit, but it need not begin with the word: a running witness that was given it would have dialled its peers for long enough already. And respites have kept a holder through the wait. |
| [cheat-displaces-own-proof](bugs/cheat-displaces-own-proof.md) | The input is unbounded, and the room is not. | A limit. |
| [go-waiter-holds-for-dead-shard](bugs/go-waiter-holds-for-dead-shard.md) | A call keeps both its place and its locks, or neither. | Open again. That is a choice between two promises, and commands make the other one. Nor need each new process wait its own 30 s, since the healthy shard could tell it how long the other has been missed. |
| [returned-link-blames-leader](bugs/returned-link-blames-leader.md) | A leader that ignores a link looks like one whose link stalls. | Mended. That is true of one link, and the offer has others. |
| [dead-shard-costs-waiter-its-place](bugs/dead-shard-costs-waiter-its-place.md) | As for the Go call. | Open. The place in the dead shard's queue blocks nobody. It goes only because shards are taken in order, and that is not the only way to avoid deadlocks. |
| [rare-overtaking-unrecorded](bugs/rare-overtaking-unrecorded.md), [late-writes-keep-the-lead](bugs/late-writes-keep-the-lead.md) | Any rule blames both the cheat and a leader on stalled links, or neither. | Open. That holds only while honest leaders overtake too. One that waited for the witnesses' offers would not. That was built once, and doubled a read's time: a price, and no impossibility. |
| [reboots-keep-dead-holders-lock](bugs/reboots-keep-dead-holders-lock.md) | A witness that has forgotten its promises must wait them out. | Open. It could tell f peers before it promised, and learn from them afterwards. |
| [lagging-witness-stops-shard](bugs/lagging-witness-stops-shard.md) | A needed witness must replay before it signs. | Open. Its pause and one sync are a limit, but the second sync is not. Nor is the replay: witnesses do not lie, so one could save a batch and sign on a peer's result. |
| [archive-passes-its-size](bugs/archive-passes-its-size.md) | The input is unbounded. | Open. Only a size below one state is impossible. A state that was replaced piece by piece would not need room for two. |
| [late-lie-unproved](bugs/late-lie-unproved.md) | It needs a replay from an earlier state. | Open. An audit could make that replay later, if the batch were kept. |
| [rolling-restart-redial-storm](bugs/rolling-restart-redial-storm.md), [stampede-on-two-cores](bugs/stampede-on-two-cores.md) | Capacity. | Open. The cost of a client's links is this design's, as gateways show. |
