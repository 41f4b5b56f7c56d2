# Reading a crowd's links

## The problem

Each link had a goroutine, whose stack had grown in the handshake and again whenever it took the core's turn, and a buffer of 4 KiB. That made 28 KiB on each of seven nodes.
Each frame cost the leader a wake, two reads, a signature checked alone and often a turn of its own. With 250 clients at 120,000 grants a second, the leader used 3.6 cores:
25% went to signatures, 11% to writes, 7% to reads and 7% to Go's scheduler.

## Options

| | |
|---|---|
| A library such as gnet or netpoll | Not tried. They own the sockets and the writing too, and we needed only the waiting. |
| Our own records, with keys exported from the handshake | About 3 KiB a link by arithmetic, but hand-made cryptography. |
| One poller for the whole process | A long turn of one shard would stall the clients of all. |
| A thread that blocks in `epoll_wait` | It keeps one of Go's processors until the runtime takes that back. |
| **A few epoll sets for each core, each waited for in Go's own poller** | Built. |

A poller reads each ready link once, checks all the frames together, and takes one turn for the lot. `crypto/tls` treats "nothing more" as a time-out, and goes on later.
A link that brings over 8 KiB, or stops within a message, gets a goroutine until it is idle again. So a flood or a wait for memory delays no other link, and a poller never has to resume anything.
The first 32 clients of a core keep a goroutine each, as servers do, so that in the main job no frame waits for another's check. Clients do not poll, since a program has only seven links for each shard.

Reads and writes are raw system calls now. An [earlier trial](threads.md) gave that half a millisecond of a median of 9.5, and dropped it. A server's link also no longer reads the lease's clock for each message.

## What it gained

An idle link takes 11.5 KiB, of which 9 are in `crypto/tls`: its input buffers, two key schedules and the peer's parsed certificate.
That hid a trap: TLS never shrinks its buffer, so a link that had once carried 200 KB kept 41 KB more. Clients now send records of at most 1,200 bytes, which leaves 5 KB more.

With 2,000 clients at 20,000 grants a second, in one pair of runs on a busy machine, the leader took 2.65 cores in place of 2.89, and a witness 0.85 in place of 0.93.
We had expected more. What is left at the leader is mostly signatures (35%) and the kernel's work for each delivery (14%).

A quarter of the time for signatures went into building each key's table, since a crowd's keys all earn theirs within the same seconds. A table took 128 inversions and now takes two, or 186 µs in place of 584.

The main job, on a million records and a machine of its own, in alternate runs. Figures are a transfer's p50 and p99, in ms.

| | at 120,000 grants a second | in the burst | cores that the host took |
|---|---|---|---|
| before | 13.1, 23.8; 12.2, 20.0 | 40, 103; 32, 59 | 0.2; 0.3 |
| after | 11.4, 20.5; 10.6, 18.2 | 37, 158; 25, 46 | 1.6; 0 |

Its 16 clients are not polled, so that gain is from the raw calls and from taking one turn for each lot. Processor time did not fall.

## Writing to a crowd

A turn sent its messages in the order in which the core had made them, so the next proposal left after the last batch's hundred deliveries. The goroutine that wrote them was often the reader of a witness's link.
With over 32 links to write, servers now go first, and other goroutines take the clients. We did not time that by itself.
