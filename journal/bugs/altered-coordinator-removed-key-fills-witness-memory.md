# A removed coordinator can fill a witness's memory

**Found by** an independent test of cheating coordinators.

**How it showed.** A revoked and removed key sent one `Carried` with 63 MiB of deletions. Witnesses with a budget of 512 MiB peaked at about 1,100 MiB.

**Cause.** Removed nodes may still connect, so that they can learn of their removal, and any server may send 64 MiB. A message is decoded before its sender's right to send it is checked, and a deletion grows from 2 bytes to 32.

**Fix.** Every link reads a message's first byte, and asks `wire.MaySend` whether that role sends that kind at that length. If not, the rest passes through a buffer of 4 KiB.
Only witnesses send parcels, and none longer than a batch. A coordinator's long messages are batches, replies and files, and a revoked or removed one has no batches. Clients apply the rule too.
The link stays up, since an honest coordinator may not yet know that it is revoked, and would only dial again.

**Test.** `TestWhatNoHonestPeerSendsIsSkipped`. On real processes the witnesses now peak at 41 MiB.

**Cost.** One more read from the TLS buffer for each message.

**Left.** A listed coordinator could [do the same with a reply](reply-fills-a-witness.md), and its proposal of 12 MiB could [take 16 times that](proposal-of-deletions-swells.md) while it was checked. A removed witness may still send parcels, since it passes them on during a change.
