# Garbage in the sector that a power cut caught set the disk aside

**Found by** an independent test. After a power cut, two of three disks had garbage in the sector after the log's end. Every acknowledged byte was whole, but both stores were set aside, and the cluster needed a restore.

**Cause.** [With one sync](../blanks.md), only a blank showed that a write had been torn. A garbled first sector has none, so it counted as damage to a write that had returned.

**Fix.** A write that has returned has a copy in a slot, or a synced `end` that covers it. So if both slots still start with an earlier copy or a blank, the write never returned, whatever the log shows.
A slot's first sector is checked against the log's own bytes, since its later sectors may be new. A garbled slot proves nothing, so [damage to a write and its copy](power-cut-hides-double-damage.md) is still noticed.

**Test.** `TestGarbageInTheSectorThatAPowerCutCaughtCostsNothing`. The model has the rule too. The fewest faults that lose a write are as before, and it loses one by garbling alone if a garbled slot counts as an older one.

**Cost.** None: no second sync, and no change to what is stored.

**What is left.** These still set the disk aside, which is safe:

- The cut garbles the write, leaves none of it blank that a start can find, and also catches its copy half written. That takes a disk that reorders one sync's sectors.
  A stale later sector of the slot cannot prove a tear, since two copies of like values have like sectors. Masking each copy by its offset would mend that, with a new format.
- The garbage lies in `end`, or in synced log that shares a block with the write and has no copy any more. So it did in 0.5.0.

**Dropped on paper.** Keeping the store and calling the witness doubtful cannot serve here and also refuse after double damage: both times two witnesses are in doubt, and the third may be behind. A second sync costs a round 1.4 ms of 5.
