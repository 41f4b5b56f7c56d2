# A witness with a hung disk slowed large writes to an eighth

Found by an independent test of hung disks. Writes of 240 KB fell from 25 MiB a second to 3.

**Cause.** The leader stamps a large frame once f+1 witnesses have it, and sends its batch only to those. A witness with a hung disk still sends statuses and reads its socket, so it counted as one.
It could never countersign, and each such batch waited until it was sent again to the others.

**Fix.** A witness is passed over once its statuses show its log standing behind the certificates (`coordinator/laggards.go`). Copies go first to the signers of the last certificate.

**Test.** `TestAWitnessWithAHungDiskSlowsNoLargeWrites`.
