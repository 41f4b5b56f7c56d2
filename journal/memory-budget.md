# One budget for memory

Three bugs had one root. The records and the ledger's allowance took seven eighths of the memory, links could take another eighth, and everything else had fixed bounds that added up to over 500 MiB, or had none.
`core.Budget` now names every holder, and a test adds up its fields.

To make the sum fit, something had to shrink. The records' half decides how much data a cluster holds, and the links' eighth how many clients it has. So the allowance fell from three eighths to a quarter.
Lending it what the records do not use would have spared small clusters that. But an allowance that shrinks under held locks is overdrawn, and the ledger then drops sessions.

Each holder needs room for the largest thing that the protocol may give it, and those least amounts are 152 MiB. So the sum is true from 2.5 GiB. Smaller nodes rest on the runs below.

## Long messages

Nodes of 400 MiB had two threads each, and the shard was 72% full. 300 clients each held a lock, and wrote 2 MiB at once, with a deadline of 50 s. The host had four to six times more work than cores, so the times say little. Each row is one run.

| calls | design | witnesses' peak, MiB | coordinators' | calls done | locks lost |
|---|---|---|---|---|---|
| 2 of 1 MiB | before | 368 | 617 | 83 of 600 | 8 |
| | with the budget | 364 | 354 | 315 to 461, in three runs | 0 |
| | and a link keeps its place | 357 | 352 | 600 | 0 |
| 32 of 64 KiB | before | 1,063 | 434 | 1,200 of 9,600 | 300 |
| | with both | 357 | 346 | 3,973 | 0 |

With 4 GiB, the first load took 15 s against 19 before.

A message of over 16 KiB is read only once it has room, and a leader with a long queue reads none. The old pacing gave up after 2 s, and was off at the leader, since renewals wait behind large frames.
They wait there whatever the leader does, because frames are chained. What keeps a lease meanwhile is the plea to the witnesses, and the old pacing blocked just that. So a witness now skips a relay that has no room, and never blocks for one.
A credit that the sender waits for would save those wasted copies, but costs every large write a round trip and changes the links' protocol. It was not built.

The 2 s also bounded the wait behind senders that have stopped, by giving up the bound on memory. Each then lost its link after 4 s, and many in a row delayed their own key. A node cannot see that a sender has stopped until it has read what that has sent.

A review found that one key could keep the room full by announcing a long message and sending a byte now and then. Each other key then had room for one relay at a time, or for none.
The key that has most must now leave 4 MiB to the others. Two keys still got round that. A least rate would end it, but would also cut off honest clients that share a thin link, so [room is now taken back](revocable-room.md) instead.

**Oldest first was slow.** A reply to an `Apply` has the old values, and its acknowledgement is chained behind the client's second frame, which went to the back of the queue. The replies filled the allowance until they counted as silent, and other frames were stamped only to be refused.
A link now keeps its place for 4 MiB, so a client is finished before the next begins.

A small node that is so full still moves only some 5 to 14 MiB a second under this load, and the same key's small calls can wait for many seconds. Only the processes' own memory was measured. Frames that wait in sockets are the kernel's.

## Unread replies

The log cannot tell a dead client from one whose acknowledgement is behind a backlog. It need not: the second has had its replies. So the ledger frees the parts, says so in the next, and keeps the session.
A client that has them notices nothing. One that lacks any sees a certified gap, and starts a new session, which is what all of them had to do before.
If a witness shows the gap, the leader's copy may still be on its way. At first the client waited for that as long as it heard the leader at all, so a cheat could stall it for good by repeating an old delivery. It now waits 1.5 s, or up to a lease while bytes are arriving.

| option | why not |
|---|---|
| Spill the parts to disk. | Replay would do I/O, and checkpoints and refills would have to carry the spill. |
| Strip the values, which no hash of the chain covers. | A grant without its value is of no use, and short values would still need another way. |
| Free parts sooner than after 3 s. | A leader that withheld a reply could then end the session before the witnesses had delivered it. |

An earlier note said that the chain of parts does not allow this. It had overlooked that the client, not the node, needs the chain.

## Unsent answers

Whatever waits in a client's link beyond 8 KiB is counted. Over the bound, the key with the most loses its fullest link, so an honest reader under another key is served.
Dropping just the answer would have left a gap in a link, which nothing else does. Deliveries have a larger bound of their own, since they mostly share the ledger's memory.
