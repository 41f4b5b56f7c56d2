# Padding pushes late replies out of the archive

**Found by** an independent test of cheating coordinators.

**How it showed.** After about 60 late replies, the leader cut batches of 4 MiB filled with copies of an old frame. In 20 s an archive of 200 MB had lost all real log, and the claim was empty. There was no evidence.

**Cause.** The rules skip repeated and already stamped frames without blame, so witnesses certify such batches. An archive with `--size` stores them whole and discards its oldest log.

**Open.** No fix has been tried.

**Case.** [test/known/altered-coordinator-padding-flushes-the-archive](../../test/known/altered-coordinator-padding-flushes-the-archive)
