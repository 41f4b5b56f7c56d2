# After a failover, a crowd on tight links stayed in step

Found by a review of `TestAFailoverUnderACrowdCostsNothing`, which had come to ask only half the pace of links that are three quarters full.

**How it showed.** 200 clients each pause for 400 ms between jobs, and finish 980 in 2 s. After a failover they finished 610, for as long as we watched. No call failed and no lock was lost.

**Cause.** The failover answers them all at once. From then on one batch took the whole crowd, and each client waited until all of it had crossed the link. They were thus answered together again, and the link idled while they paused.

**Fix** (`batchLimit` in `coordinator/term.go`). While fewer than f+1 links are free of backlog, each batch takes half as much of the queue as the last, down to 8 KiB. Otherwise the limit grows back by an eighth.
Offers pass that limit as before, and no clock has changed.

| in the simulator | jobs in 2 s, on four links of 560 to 700 KB a second | against |
|---|---|---|
| before | 415 to 668 | |
| always 4 KiB, on 600 KB a second | 890 to 970 | It limits every shard to under 5 MB a second. |
| down to 4 KiB | 809 to 945 | Under overload with writes of 4,000 bytes, as little as 0% succeeded. |
| down to 8 KiB: **kept** | 806 to 890 | |
| down to 16 KiB | 665 to 814 | |

**Test.** That test's tight case, which now asserts 800 like the other. The crowd has not been tried on real processes.

**Cost.** On real processes, flat out behind 30 Mbit/s, 8,560 grants a second in place of 8,860. With no limit on the link, and with 10 ms each way, the rate did not change.
