# A fast clock made an archive that ended early seem to reach the moment

Found by an independent test of the dating of batches. The last release refused this restore.

**How it showed.** One witness was down, another's clock an hour fast, and the shard idle when the archive stopped. `restore --until` a later moment exited 0 without about 180 writes.

**Cause.** A batch crossed the moment by the latest that it could be, and a doubt counted only for a batch with frames.

**Fix.** The restore fails unless some batch is surely from the moment on.

**Test.** `TestALogThatOnlyMayReachTheMomentIsRefused`.

**Cost.** Beside a slow clock that nothing outvotes, an idle shard's archive must reach that much further.
