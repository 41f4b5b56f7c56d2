# Respites kept a lock that its holder had released

**Found by** an independent test of leases. Respites brought it.

**How it showed.** An agent reached two witnesses of three, of which one was cut off from the shard. Its caller stopped renewing, and the record was free after 41 s, though `holdMs` was 5 s.

**Cause.** The client got respites but no certificate, so it was deaf and made no frames. Its release stayed unsent, and it pleaded for as long as it had such a lock, until the release failed after 30 s.
A respite covers a whole session, so beside another grant the lock would have lasted as long as that one.

**Fix.** A deaf session that lives on respites sends its releases with its next plea. It pleads for no lock that it has given up, even if the release cannot leave. The record is now free after 7 s.

**Why it is safe.** No witness's timer has changed, nor what a holder counts. Fewer pleas can only end its trust sooner. A release is an ordinary frame, sent only once its caller or the session has given the lock up,
and it extends the trust only if it is certified. Frames cannot pile up, since each ends a request and a deaf session opens none. Commits stay with the client, so their outcome is known.

**Tests.** `TestRespitesKeepNoLockThatWasReleased` and `TestAReleaseLeavesInAnOutageWithoutTheCommits`.

**Cost.** The frame renews the lease, so if the client then dies or loses its respites, its other locks can last a lease from that release.
A waiter that is granted a lock and cannot hear of it keeps that until its call gives up.

**A release that cannot arrive** still kept its lock beside another. The client cannot tell that from an outage, but a witness can. So a plea names the last frame that ends a request.
A witness gives no respite if its log lacks that frame, and has grown for a whole lease without any of the session's. To withhold a respite is always safe.
The holder then loses its other locks in that shard too, as it did before there were respites. `TestALockWhoseReleaseCannotArrivePassesOnBesideAnother` fails without this.
