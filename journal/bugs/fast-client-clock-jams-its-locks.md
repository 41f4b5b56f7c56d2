# A distant client whose clock ran ahead stopped sending

Found by an independent test that followed up leads in the clients.

**How it showed.** With a round trip of 350 ms and its clock stepped two minutes ahead, a client sent no operation for those two minutes, and went on renewing its locks.

**Cause.** Send times cannot fall while a frame is in flight, so after a correction operations wait until none is. At that distance a renewal always is, and each inherits the wrong time.

**Fix.** Operations wait only for frames that have operations. They then go with the wrong time, which sorts them last in their batch and harms nobody else.

**Test.** `TestAClockThatWasAheadHoldsNoOperationBehindRenewals`, which failed before.

**Cost.** Until its frames pause or the time catches up, such a client sends one frame of operations a round.
