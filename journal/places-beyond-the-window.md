# A write that waits for the window gets no place

## The problem

The witnesses protect a write once its client has sent it. A client keeps writes back while its window is full, and slow rounds close the window to 64 writes.
So a leader that slows its rounds can keep a write in its client for seconds, if thousands of that client's writes are ahead of it. Others' reads pass it meanwhile. That is the known issue `window-lets-reads-pass-writes`.

## What we tried

[Credit](bugs/credit-lets-reads-pass-writes.md) had the same hole, and there a write that has waited for 750 ms asks for its locks anyway. The commit "Try giving a place to writes that have waited for the window" does that for the window too.
It passes the known case. These runs have an honest leader on a thin link, five witnesses, and writes of 100 bytes that all begin at once:

| clients, writes of each, link | today | with places |
|---|---|---|
| 1, 3,000, 300 KB/s | 2.5 s | 2.1 s |
| 4, 10,000, 12.5 MB/s | 0.5 s | 0.5 s |
| 4, 5,000, 1.25 MB/s | 2.8 s | 4.1 s |
| 1, 20,000, 300 KB/s | all saved in 33 s, with no failover | **1,999 saved in 53 s, with 52 failovers and 9 delay records** |
| 4, 5,000, 300 KB/s | 4,992 saved, with 62 failovers | 11,222 saved, with 50 |

The last row is the known issue `thin-link-still-storms-epochs`: the clients' first windows alone are too much for that link.

Credit could be cured since a request for locks is far smaller than its values. Here the request is all that there is.

## Why no design closes it

Take an honest leader that can log R writes a second, and a client with 10 R writes. A cheat can send exactly the messages that this leader would, at the same times. So any rule does the same in both cases, and for the last write it has three choices:

1. **Send it in time, and hold the leader to it.** The honest leader cannot log it within the second, and loses its epoch, as does the next. That is the trial above.
2. **Have it bar other requests while it is unsent.** With its names, the witnesses must keep a backlog of any size, and two clients' backlogs can bar each other's frames. Without names, one client's backlog stops all the others, which any key could use.
3. **Let it wait with no place, or refuse it.** Either way a later read comes first.

Taking the epoch for slow rounds is the first choice again. A larger window for old writes, which closes only at rounds of 500 ms, moves the cheat's price from 55 ms to that and gives every honest overload such rounds. We did not build it.

So the third choice stays. What it leaves a cheat is bounded and seen. At least 64 of the client's writes are logged in every round, in order. The worker saves a record of each overtaking, which counts from the call.
A leader that slows rounds by keeping writes out of the log gets the witnesses' delay records too, and one that keeps replies back shows in `audit --late`.
