# A copy of the workers' key let a leader censor a write

Found by an independent review of the core.

**How it showed.** A leader never stamped one client's write. An accomplice with the same enrolled key first relayed 1,024 unsigned frames in the victim's name.
The write waited its whole 20 s, 32 later reads returned the old value, and there was no evidence. Filling the key's 64 MiB from a made-up session did the same to all its sessions.

**Cause.** A witness kept one list of relays for each session, which any link with the enrolled key could fill, and checks signatures only for late offers. So junk took the true frames' room or numbers, and one false frame withdrew the true offers.
A full key refused whatever came next.

**Fix.** Each link has its own list, so nothing that one link relays touches another's. The leader already drops the copies of an offer.
A key that is over its room loses half of its relays: first those that could protect no write (after a gap, citing a batch to come, too large, already stamped), then those of the links that keep most. A link that leaves also leaves the queues, so sessions need no room of their own.
A link's word that a session cannot reach the leader counts only if it had that session's frame before the log did.

**Not chosen.** Having a link prove the session's signer. Released clients send no such proof, and a relayed frame is none, since the leader can hand its accomplice the victim's true frames.

**Tests.** `TestACopyOfTheProfileCannotSpoilASessionsRelays` and `TestAFloodUnderOneKeyKeepsNoneOfItsOtherRelaysOut`.

**Cost.** After a reconnection a frame may be offered twice. A usual relay still costs no signature check.

**What remains.** Sessions of one key take turns. A copy that relays true, signed frames on hundreds of links puts a write back by as many rounds, and with more bytes than the key's room can still push out a write that is larger than each of its own.
All those frames must be stamped, so the log shows the key doing it.
