# A copy of the profile kept a dead session alive

Found by an independent test of evidence.

**How it showed.** A holder with a lease of 2 s was killed. Another process with its profile sent the witnesses overdue relays with a frame that nobody had signed, and the lock stayed for 20 s.

**Cause.** The desk took any relay from the enrolled key as a sign of life. Likewise the desk and the leader sent a session's parts to whichever link with that key had asked last.

**Fix.** A sign of life is a frame that the session's own signer has signed, and each counts once, since a leader could pass on a true one. The timer keeps the latest sign, and checks it only when the lease would end or another link sends one.
Checking each at once would cost a signature for each overdue relay, just when a shard is overloaded. Parts go to every link that asks.

**Tests.** `TestACopyOfTheProfileKeepsNoDeadSessionAlive`, `TestOnlyANewFrameWithATrueSignatureIsASignOfLife` and `TestACopyOfTheProfileDivertsNoDeliveries`.

**Cost.** A client that reconnects gets its parts on the old link too, until that is found dead.
