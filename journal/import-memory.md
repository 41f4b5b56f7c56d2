# Import keeps its values on disk

**Problem.** An import of 8 million records of 128 bytes took 6.4 GiB. It held the file, its decoded text, every row, a map of the names and a list of them.

**Decision.** The input is read once, into a file that is unlinked before its first byte is written. Every check streams over that copy. Good rows go to a second such file, from which they are loaded.
Memory holds a map from each name's hash to its row's place. On a hit the row is read back and compared, so a collision changes no result. Each copy stays in memory up to 8 MiB, so that a small import still works with no writable directory.

| option | why not |
|---|---|
| Read the user's file twice | Pipes need a copy anyway. A file that changes would need a hash for each block, and would stop the import halfway. |
| Map the copy into memory | It leaves the parsers as they were, but the pages count as resident, and a failed read is a signal. |
| Sort the names on disk | It would bound memory for any number of rows, but finds repeats only at the end, and the control totals and the footer's sum must leave them out. |

None of those was built.

## Measured

One run each, on four cores of a busy machine. Peak resident memory, and processor time. Old and new gave the same bytes, and the same export after the load.

| records | value | command | before | after |
|---|---|---|---|---|
| 800,000 | 8 bytes | `--dry-run` | 331 MiB, 3.7 s | 108 MiB, 3.3 s |
| 800,000 | 128 bytes | `--dry-run` | 726 MiB, 3.8 s | 116 MiB, 4.1 s |
| 50,000 | 4 KiB | `--dry-run` | 854 MiB, 2.2 s | 93 MiB, 3.3 s |
| 800,000 | 128 bytes | into three witnesses | 466 MiB, 6.4 s | 115 MiB, 7.2 s |
| 8 million, from a pipe | 128 bytes | `--dry-run` | not run | 761 MiB, 42.5 s |

The 6.4 GiB were of a real load in an earlier study. Long values cost half as much time again, probably because the copies are read several times; that was not profiled.

`TestMemoryDoesNotGrowWithTheValues` counts live bytes: under 24 MiB for 47 MiB of values, and 96 MiB if nothing goes to disk.

The old and new readers were compared on about 60,000 damaged variants of the tests' files, in several encodings, of which 8,326 were accepted. Rows, notes and errors were the same but for two files.
Each had a zero byte and a byte that is not UTF-8 far apart in one long line. Both readers refuse them, and name a different one of the two faults.

## What still grows

- The map takes about 90 bytes a record at the peak, garbage included. A table of our own could take a quarter of that.
- One row is in memory whole. So a CSV file with a quote that never closes takes memory for all that follows, before it is refused.
- The lines above the header, rows under suspicion, lines that follow an empty one, and the names that `--revive` finds deleted.
- A `TMPDIR` in memory holds the copies in memory, at about twice the file.

A kill between making a copy and unlinking it would leave an empty private file. `O_TMPFILE` would close that gap, but not on macOS or NFS.
