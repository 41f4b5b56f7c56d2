# A worker behind an agent ignored its renewed certificate

**Found by** an independent test.

**How it showed.** A lock that was taken 8 s after a renewal was lost at the old expiry. After a change of the owner's key, the retirement ended locks and left writes unknown.

**Cause.** The worker read its profile only at a dial, or if a call was open at the instant of a look. A dial also waited for that read without limit.

**Fix.** It rereads on a direct client's timer, and at each new cluster file. The read has a goroutine of its own, and a dial waits a quarter of a second for it.

**Test.** `TestAnIdleWorkerRereadsItsCertificate`, and the streams' case of a profile that cannot be read, which now has Go too.

**Cost.** A timer for each worker.
