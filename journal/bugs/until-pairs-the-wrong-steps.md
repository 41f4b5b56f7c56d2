# `restore --until` paired the wrong steps of the clocks

Found by an independent test of the operator's tools. The last release has it too.

**How it showed.** All clocks were 4 s behind while a bad job ran, were put right, and were behind again when the archive ended. Given the job's true time, the restore exited 0 and kept it.

**Cause.** A step back was paired with the step forward before it. So the last step took the correction for its own, and the first while had no end.

**Fix.** `returns` in `follow/excursion.go` also pairs steps from the start of the log on. A while ends as soon as its steps add up to nothing, so no later step can hide it.
It needs the clocks' settings, so log of rules 1 [stays as it was](until-from-backup-inside-a-jump.md).

**Test.** The three stories of `TestAWhileOfWrongClocksIsFoundFromAnyBackupAndBeforeAnyStep` that end behind, which failed before.

**Cost.** Clocks that were ahead from the start, were put right, and were later ahead by as much for a while leave the same log. A moment between those two whiles now needs to be exact.
