# A store that had lost its file `end` passed for an older release's

**Found by** a reading of the store.

**How it showed.** On the simulated disk, an acknowledged write was cut from the log and the file `end` removed, as a repair of the file system might leave them. The store opened without an error, one batch short.
After a reboot, an operator could have vouched for that disk in good faith.

**Cause.** Only [that file](damaged-last-sector-unnoticed.md) tells a damaged tail from a torn one. Early stores have none, so its absence was always accepted.

**Fix.** Every program that writes segments of version 3 also writes the file, before its first vote or batch. So a log that has either, and a segment of that version, is damaged without it. It is set aside and refilled.

**Tests.** `TestLossOfTheEndFileHidesNoLostWrite` fails without the fix. `TestCrashAtEveryStep` shows that a power cut during the first start is still no damage.
`TestStoreWithoutAnEndFileGetsOne` and `TestDamagedDiskComesBackEmptyOrWhole` staged an early store by deleting the file alone, so the first asserted the bug. Both now also mark the segments as version 2, and check what they did before.

**Cost.** A witness that loses only this file refills. No format changed.

**What is left.** A log that is wholly of version 2 still opens without the file, since it is byte for byte a sound early store. That ends once the new program has prepared its first segment.
