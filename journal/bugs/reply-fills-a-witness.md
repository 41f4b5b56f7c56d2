# A coordinator can fill a witness's memory with a reply

**Found by** an independent test of the fixes against cheating leaders.

**How it showed.** A listed coordinator's key sent a witness four `Delivery` messages, each with 63 MiB of empty parts. With a budget of 512 MiB, the witness went from 36 to 572 MiB.

**Cause.** `wire.MaySend` asked only who sent a message. Replies may have any length, so a witness decoded them too, though it has no use for one. An empty part grows from 4 bytes to 24.

**Fix.** `MaySend` is also given the receiver's role, and a coordinator's replies go only to clients and gateways.

**Test.** `TestWhatNoHonestPeerSendsIsSkipped`.

**Cost.** None.

**Left.** By reading, a worker or a gateway still decodes such a reply.
