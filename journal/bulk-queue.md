# Two queues on each link

## The problem

A link sent its messages in one order. On a thin link a megabyte takes seconds, and whatever was behind it was silent for as long: a holder's pleas behind its own writes,
or a witness's statuses and votes behind the log that a standby had asked for. Each case had been patched in its core, with a guess at the link's speed.

## Options

A toy echo on two cores of a busy host gave these, for both ends together:

| | processor time, 1 KiB | 64 KiB | idle link | median ping behind bulk at 8 Mbit/s |
|---|---|---|---|---|
| TLS, one queue | 10 to 12 µs | 103 to 125 µs | 21 KiB | 1,380 ms |
| yamux | 26 to 32 | 151 to 187 | 69 KiB | 230 ms |
| quic-go | 16 to 34 | 353 to 635 | 84 KiB | 89 ms |
| **TLS, two queues** | not measured | not measured | | 88 ms |

Both libraries would have tripled a crowd's memory, and QUIC the cost of a batch. The two queues take about a hundred lines.

## The design

One bit of the length prefix marks a piece, and the other bits give the whole message's length, from which the piece's follows. While pieces leave, `TCP_NOTSENT_LOWAT` keeps the kernel
from taking more than two ahead, since nothing can pass bytes that it has. Links without bulk traffic never set it.

`core.IsBulk` chooses the queue by a message's kind and size, for real links and the simulator's alike. A `SendBulk` in each core was the alternative, and would have scattered the rules of order.
Offers and countersignatures stay in the control queue, because a delay record rests on their order. So do a client's frames to the leader, which it can stamp only in order.

## What it did not replace

We had meant to delete four ways of cutting things up. On reading them, none was only a link's concern.

- `Chunk`, `SignedChunk` and `Portion` page through things that are larger than any message, and bound the receiver's memory. They now take the bulk queue.
- `Piece` lets the leader time each link, and give up a copy halfway for a faster witness. A queue that sends whole messages cannot do that.

## A surprise

`TestAFailoverOnFullLinksCostsOneEpoch` began to lose two epochs. We think that view changes now passed the log that the standby was fetching, so that it turned to another witness and threw that reply away.
It now stays with a source whose reply is arriving, which mended it. In the test of overload, writes of 4,000 bytes rose from under 70% of the capacity to 80%.
That is chance: they give 60% on a thinner link, and writes of 16,000 bytes 40%. The first is now a plain test, and the last shows [the open bug](bugs/overload-collapse.md).
