# Votes straight to clients

A countersignature goes to the leader, which sends each client its part with the certificate. From the third countersignature to the checked answer takes 0.9 ms at 120,000 grants a second, and 1.4 in the burst.
If the leader sent the part ahead, and each witness its countersignature to the client, a round would have one hop less. **We built that for timing, found no gain, and removed it.**

## The floor gains

With relays and checked signatures, on one quiet 32-core machine. These are a transfer's p50 and p99 in ms, for two runs each.

| | at 120,000 | at 400,000 |
|---|---|---|
| through the leader | 5.3, 7.5; 5.2, 7.5 | 7.4, 12.6; 7.0, 10.7 |
| parts ahead | 5.1, 7.4; 5.2, 7.5 | 6.9, 10.3; 6.8, 11.4 |
| and votes straight | 4.5, 6.8; 4.5, 6.5 | 6.1, 9.5; 6.1, 8.9 |

## The product does not

The commit "Send parts ahead, and votes straight to clients" has the third row below. It has no recovery, and skips the check of a receipt's header, so a real one would cost more.
The *loop* is the mean time from a call to its return, with each way on for 0.3 s in turn. There were a million records.

| | loop at 120,000, two runs | loop at 380,000 | at 360,000 | p50 and p99 of 2 s at 120,000 | at 380,000 |
|---|---|---|---|---|---|
| through the leader | 3.98; 4.91 and 5.33 | 9.7 | 8.9 and 8.7 | 8.4, 13.8; 8.1, 13.2 | 15.5, 32; 16.4, 31 |
| parts ahead | 3.93; 5.06 | 8.8 | 9.5 | 8.4, 13.4 | 16.6, 30 |
| and votes both ways | 3.95; 5.20 | 8.5 | 8.6 | 8.4, 14.6 | 16.9, 28 |
| votes only straight | 3.76; 5.17 | 8.1 | 10.5 | 8.0, 15.9 | 17.4, 40 |

The loop at 380,000 looked like a gain of an eighth, but no other run repeated it. The host took one to two cores in the second run at 120,000 and in that at 360,000.

The hop did shrink, from 0.9 to 0.55 ms at 120,000. But 80,000 more messages a second took 1.4 more cores in the load and 0.7 in the nodes, and every stage before the countersignature got longer.
The floor has those cores to spare.

It may still pay where a hop is long and processors are not short, as for [a client that is far from the leader](models-of-early-commits.md). We did not time that.
It would first need an answer to who is blamed for a false countersignature that the leader passes on, since today the leader signs the certificate with the delivery.
