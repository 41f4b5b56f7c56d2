# A child that C code forks keeps a dead worker's locks (open)

Found by an independent review of what the journal and the manual admitted.

**How it shows.** A Python worker took a lock, called C's `fork` and was killed. The lock was still held 5 s later. With `os.fork` it was free.

**Cause.** The agent frees a grant when its connection closes. The child has a copy of that, and C's `fork` runs none of Python's hooks. No fix was tried.

**Test.** [forked-child-keeps-locks](../../test/known/forked-child-keeps-locks), which is expected to fail.
