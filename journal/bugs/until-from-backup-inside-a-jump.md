# `restore --until` from a backup inside a jump of all clocks (narrowed, still open)

Found by an independent test of the operator's tools. The last release has it too.

**How it showed.** All clocks were 5 s wrong for 15 s. A backup was taken meanwhile, and then a bad job ran. Given the job's true time, the restore exited 0 and kept it, or with clocks ahead dropped good writes. From an older backup [it refused](until-inside-a-jump.md).

**Cause.** The log was read from the backup on, so the restore saw only the step that put the clocks right.

**Change.** If clocks were set after the moment, `lastBefore` reads the archive's whole unbroken run as well. `returns` in `follow/excursion.go` finds steps there that add up to nothing, and a moment between them is judged as from an older backup.
Only steps that the clocks' settings show count, so no stall or reboot does. The older log can refuse a cut but never move one, and if it is missing or damaged the restore goes on without it.

**What failed.** An independent test of the change showed until-refuses-exact-time-after-rotation. If only another shard's archive still had the first step, a write's exact time was refused, since a shard counted as exact only inside a while that it saw itself. It now always does: `TestAnExactTimeNeedsNoWhileInItsOwnShard`.

**Tests.** `TestAWhileOfWrongClocksIsFoundFromAnyBackupAndBeforeAnyStep`. Its six refusals failed before, and its four right moments are still cut.

**Cost.** After such a step the restore reads the log a second time, from the start of the run. A time that `history` shows inside the while now needs to be exact, as it does from an older backup.

**Still open.** `TestAWhileOfWrongClocksThatTheLogAfterTheBackupDoesNotShow` is expected to fail in three ways.

| case | why it is left |
|---|---|
| The archive lacks the first step. | The log is then that of right clocks which were set later. Refusing would refuse every moment before any step. |
| The log is of rules 1. | A step forward looks like a stall, so any old stall could pair with a step back and refuse right moments. |
| The while ended before the backup, and the moment is a date that clocks which were ahead gave to a write in it. | Nothing after the backup shows it. Every restore would have to read the whole archive, which was not tried. |
