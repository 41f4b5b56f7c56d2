# Room that can be taken back

## The problem

[The budget](memory-budget.md) gave a long message room for its whole length, for as long as any bytes came. Two keys that sent a byte a second so kept out everybody's messages of over 16 KiB.
A witness then skipped those writes, and the rule against held writes never began for them. And 100 frozen writers kept their key waiting for 48 s, where 0.2.0 took 2.

Our first guess was that the room should be counted as the bytes come. That cures neither: a frozen writer has already sent much of its message, and an altered one can send all but the last byte.
What was wrong is that the sender decided how long it kept the room.

## The options

| option | why not |
|---|---|
| Count bytes as they come. | See above. Hundreds of honest half messages would also fill the room, and none could finish. |
| Stop counting a message after a second, as 0.2.0 did. | Nodes of 400 MiB took 1,063. |
| Leave a message in the kernel until it is whole. | A control group counts that memory too. |
| Write slow messages to disk. | The disk needs a bound, which has the same problem, and a witness's rounds wait for that disk. |
| Demand a rate that finishes a message within seconds. | On a thin link every sender fails it, and nothing is ever finished. |

None of these was built. What we built takes room back, and only when another message lacks it:

1. A message that has not brought a 256th of its length in a second has stopped, and is dropped.
2. A key that has over twice as much as the newcomer's would gives way at once.
3. Otherwise, once a second, the latest message of the fullest key gives way if it has had a second. Nobody can know that a waiting sender is faster without trying it, and the other messages still finish.
4. After a drop, that key's queue is served from its newest message. Frozen senders then need not be read one after another before a live one is.

A relay that is dropped is skipped, and keeps its link, since a plea may be behind it. Its reader must not keep the bytes alive while it waits, so it reads through a buffer of 4 KiB.
With that copy, a frame of 32 KiB took 119 to 122 µs from client to core against 127 to 137 before, and 35 allocations against 40 (`BenchmarkLongFrame`, one thread, three alternating runs on a busy host).

## The result

| case, with 8 MiB of room and a simulated clock | before | after |
|---|---|---|
| a MiB behind 100 frozen ones of its key | 48 s | 1 s |
| a message beside two slow keys | over a minute | 0.1 s, and a relay at once |

The tests also have 7, 32 and 100 slow keys, and 100 slow senders of the same key. None costs over 2 s.
With 300 real clients that wrote 2 MiB each, nodes of 400 MiB peaked at 357, as before.

The third rule has a price where more honest writers than fit the room share a thin link. In 150 runs of its test it wasted 7 to 11% of the sending time with one key, and 10 to 18% with three.
On a real link of 30 Mbit/s, 20 clients got 12, 13 and 5 of 40 writes of 1 MB done within 10 s, against 12, 12 and 16 before. At 100 Mbit/s all were done either way. No run lost an epoch or a lock.

Eight or more keys that act together can still have a small node skip relays of a MiB, if they also use up the one swap in each second. Each then has less than twice what the relay needs.
