# A leader that read a gateway slowly overtook its writes unseen

**Found by** a test of a leader that feigns a thin link.

**How it showed.** The leader read 70 kB a second, which was less than one gateway sent. Of 40 direct reads, 27 passed a write that was made 30 ms before them, and nobody had any evidence.

**Cause.** Witnesses offer bundles only by name while the leader's link is full, and blame nobody for that time.

**Fix.** A full link still earns no blame. But each worker now [records its own overtaken writes](rare-overtaking-unrecorded.md), at the cost given there.

**Test.** `TestALeaderThatReadsAGatewaySlowlyLeavesARecordOfTheOvertaking`. It used to ask for any piece at a witness, and now asks that the writer's records count every write that was passed.
