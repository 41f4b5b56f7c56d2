# After a rolling restart, `history` reads no batch and exits with 0

Found by an independent test of a fix for [start-reads-all-older-log](start-reads-all-older-log.md), which had caused it. No release had it.

**How it showed.** With 600 MiB of older log on disks of 125 MiB a second, `history` said that no request named a record that had three writes, and blamed a missing majority.

**Cause.** The first read far back indexed all the segments between, which took longer than a reader waits for a witness.

**Fix.** That change is undone, so a witness again indexes its log before it listens.

**Test.** The independent script passes again. The code that it needed is gone.

**Cost.** The slow start was back, until [indexes were saved](start-reads-all-older-log.md).
