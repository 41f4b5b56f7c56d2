# Blanks: one sync that notices all damage

## The problem

A transfer's p99 at 120,000 grants a second was three to four times the floor's. Stamps along a round showed the disk as the largest part that the floor lacks:
a write waited 0.95 ms for the one before it, and then took 1.29 ms, where the floor's one sync takes 0.89 in all.

Each write synced the log, and then the file `end`. [0.4.0 had one sync](one-sync.md), and [lost an acknowledged write](bugs/power-cut-hides-double-damage.md) when a power cut met damage to a write and to its copy.
That page says that no design with one sync can avoid this, "since the disk is exactly what a power cut during that write could have left". **That was wrong.** It holds only if
unwritten space may hold anything. A power cut leaves a sector old or new, and we choose the old.

## The options

[The model](../models/disk/disk.go) visits every disk that three writes and two power cuts can leave, and then garbles every set of sectors. A *stale* sector has not honoured a flush.
The times are a round's mean in ms, from a trial build on 32 quiet cores, with a million records and no checkpoints. The settings took turns every 0.2 to 0.3 s in one cluster.

| design | at 120,000 | at 380,000 | fewest faults that silently lose a write |
|---|---|---|---|
| two syncs (0.5.0) | 5.86 | 11.7 | three, one of them stale; two for a write that has no copy |
| one sync and a copy (0.4.0) | | | two garbled |
| the body synced early, then two marks | 5.05 | 11.6 | two stale |
| **blanks and a copy** | **4.37** | 11.0 | two, one of them stale |
| blanks alone | 4.26 | 10.4 | one stale |
| the same with `O_DIRECT` | 4.25 | 10.2 | one stale |
| no sync | 3.50 | 10.1 | |

- Syncing the body early keeps the disk twice as busy. Its row comes from an earlier form of the model.
- Blanks alone are a little faster, but one sector that a disk drops would then lose a write, and one bad sector would cost a refill.
- Not waiting for the header could gain about 0.25 ms more, but then a witness's disk would hold batches that the rules of epochs know nothing of.
- No design with one sync after the header can notice that this whole sync was lost.

So we accept one loss of strength, which lies outside the fault model. A disk that loses a sector after flushing it needs one other fault to hide that, where it needed two.
There is a cost in the other direction too. Garbage in the one sector after the log's end, or in a sector that a power cut has caught, set the disk aside in 0.6.0, where it had passed for a tear. [The slots now tell the two apart](bugs/torn-sector-sets-disk-aside.md).

## The design

The store's `doc.go` has the format. These choices differ from the trial's:

- **Blanks are promised with the slots.** A write needs a copy for one sync, so the write that reserves the slots also makes the promise, with the sync of `end` that it takes anyway.
  That write ends with a block, so the next starts on a fresh sector. A segment needs no new state, and a quiet log has no padding and cannot be set aside for a bad blank.
- **One record gives the extent and pads the write.** The trial had one at each end. The padding is outside the checksum, so the record is whole if its first sector is.
- **A start always syncs `end` before it cuts the segment short.** The trial did so only if it had read a promise. But after a failed sync the kernel may show an `end` that the disk lacks.
- **A dropped segment is reused only at the full size,** since it must now be filled again. Reuse still saves allocating and freeing, but no longer any writing.
- **`end` is still written after each write, unsynced.** After a kill, or once the kernel has written it back, a stale sector is noticed as before.
- **The files have version 4.** 0.5.0 would take the new record for damage, and now refuses to start. `end` stays at version 2, and older ones promise no blanks, so older stores are checked as they were.

The model fails if blanks are zeros, if any later blank counts, if a reused segment is not filled, if a write without a copy takes one sync, or if a start keeps the promise or cuts first.

## What it gains by itself

The store as built took turns every 0.3 s with a second sync, in one cluster on 32 cores, with a million records and no checkpoints. The replay was that of 0.5.0. Times are in ms.

| | a round at 120,000 | a transfer's p50, p99 | a round at 360,000 | p50, p99 |
|---|---|---|---|---|
| two syncs | 6.33 | 12.5, 19.2 | 9.86 | 19.4, 33.4 |
| **one** | **4.96** | **9.8, 14.3** | **8.88** | **17.6, 28.7** |
| one, and an empty copy | 4.85 | 9.5, 16.7 | 9.57 | 18.2, 58.0 |
| the floor | | 4.8, 6.7 | | 5.9, 8.4 |

It is one run. The host took 0.4 to 0.6 of a core at 120,000, from all rows alike, which is at the limit of what we accept. At 360,000 it took 0.2 from the third row and less from the others. The copy's cost does not show.

## What the tests found

Thirteen safeguards were removed one at a time, and the store's tests caught each. An independent test made 2 million acknowledged writes, with 35,000 cuts, kills and failed syncs, and 416,000 sets of damage. It lost none, and set no sound disk aside.
Two older scripts of damage found the log's end by its trailing zeros, so they no longer ran. Taught to skip blanks, they pass.

Writing the model's rows down showed that 0.5.0 was weaker than we had said: a write over 256 KiB, or the first of a segment, has no copy, so two faults were enough there too.

Padding a copy's block with zeros changed up to seven more sectors of a new slot. That did no harm, but the tests that try every subset of them took five times as long, so that padding is blanks too.
`TestAWriteTakesTwoSyncs` demanded what this replaces, and became `TestAWriteWithACopyTakesOneSync`.
