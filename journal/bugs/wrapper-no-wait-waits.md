# A wrapper's call with `no_wait` waited for a file

**Found by** an independent test of [an earlier fix](wrapper-turns-stall-holders.md), which covered only a call behind another in its line. No release had it.

**How it showed.** A worker with 1,024 open files had 800 calls waiting for records that another client held. An `acquire` with `no_wait` then waited until its timeout, whether its record was held or free. Both wrappers did this. With 400 waiters it was answered.

**Cause.** It had the same share of the files as a call that waits, and those had taken it all.

**Fix.** It has a share of its own, above every waiter's and below the holders'. It does not pass that on to the calls ahead of it, or polling would let waiters take the holders' files. To answer `busy` without asking would have been wrong for a free record.

**Tests.** "a call that must not wait gets a file beside waiters", in both packages.

**Cost.** A burst of such calls can keep a job's read waiting until they are answered.
