# A large reply delayed a gateway's other workers

**Found by** an earlier measurement of gateways, and listed as a known issue since.

**How it showed.** A reply of 32 MiB held up the other workers of its gateway for 240 to 360 ms.

**Cause.** They share one link to the leader, which sent each message whole.

**Fix.** A reply of over 256 KiB takes the link's bulk queue, so others pass between its pieces. Its session's later parts follow it there, since the worker would take one that passed for a gap, and ask for everything again.
The leader keeps one waiting delivery for each such session, and gives the link 32 MiB at a time. Three of the longest replies at once would otherwise close it.
Every 100 ms it sends those workers `Coming`, so that they do not leave a gateway from which they hear nothing else.

The gateway could have put the parts in order instead. It would then keep any amount that a leader sent it, while the leader's waiting replies are mostly the ledger's own memory.

**Test.** In `TestALargeReplyDelaysNoOtherWorker` a small read beside a reply that takes 270 ms now needs 6 ms, against 4 ms on direct links.

**Cost.** The leader adds up the sizes of each carried delivery, and has one encoded long reply in memory for each gateway's link.

**What is left.** Other replies still wait while the leader hashes and encodes a long one, and while the gateway checks it. The check took 40 to 115 ms for 33 MB on three shared cores.
