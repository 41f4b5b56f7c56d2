# A reply that was slow to arrive was sent again and again

Found by an independent test of the Go client.

**How it showed.** On a link of 100 Mbit/s, 100 goroutines each read a record of 64 KiB. 5% of the link was useful, calls failed, and the client lost an unrelated lock. A large commit on a slow uplink did the same.

**Cause.** A frame is overdue after 300 ms, even while its answer is arriving. Each time, the leader and every witness sent all unacknowledged parts again, and the client sent all unanswered frames to each of them.

**Fix** (`session/copies.go`). Frames go to the witnesses as early as before, so the rule against held writes is unchanged. Only copies are rationed.

- One witness at a time may send a copy of over 16 KiB. The others send their countersignature alone.
- While bytes are arriving, the leader is not asked again, and that one witness sends only what 32 KiB a second would have brought by now. That time does not count towards the 30 s after which calls give up.
- Over 16 KiB of frames are repeated only from the second time that they are overdue, and not onto a link with a backlog. No more are made while f+1 witnesses' links have one.

The limit is the top byte of a relay's `Acked`. A witness of the first release then sends only the last part, where a new field would have made it hang up.

**Not chosen.** Simply waiting while bytes arrive would let a leader hold any reply by sending slowly. Only the witnesses know a reply's true size, so they apply the limit.

**Tests.** `TestALargeReplyIsSentOnce` (13 and 15 times before), `TestALargeFrameIsSentOnceOnEachLink` (76 times on 6 links before), and `TestALeaderThatSendsSlowlyHoldsNoSmallReplyAndCostsNoLock`, which guards the fix.
The case that showed it now gets 278 MiB of the 298 that the link carries, with no failed call.

**Cost.** A leader that sends slowly can hold replies of over 16 KiB for a second per 32 KiB. A holder asks for them regardless when a fifth of its lease is left.

**Limit.** A session's answers form one chain, so a renewal waits behind earlier replies. Those that need over 0.7 of the lease on the link still cost the lock.
