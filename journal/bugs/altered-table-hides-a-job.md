# An altered table made `job` miss an id

**Found by** an independent test, and admitted in [lost-table-hides-a-job](lost-table-hides-a-job.md).

**How it showed.** With one `jobs-N` file of an archive zeroed or altered, `job` said that no such job had ended, though it was paid. Only `verify` noticed.

**Cause.** A table had no checksum, so a key that was lost looked like one that was never there.

**Fix.** For each block of 64 slots, a table also holds a seal: a hash of the keys that belong in that block. A look-up that misses sums the block's keys and looks for their seal. If that is not there, it reads the file of log, as it does for a lost table.
Seals are ordinary slots, so 0.6.0 reads such tables. An odd number of slots says that a table has them, which no change to its bytes can hide.

**Dropped on paper.** One checksum for a table would have each look-up read all tables whole. The keys for a file's end do not tell enough: they survive damage to other slots, and a table without them passes for one of 0.6.0.

**Tests.** `TestALookUpMissesNoIDForAnAlteredTable` zeroes and flips each slot. `TestASoundTableIsBelievedAndADamagedOneIsNot` has larger tables, lost sectors, short files and the older layout.

**Cost.** Tables are 3% larger, and each key takes a read of 1 KiB beside its probe.
Tables that 0.6.0 wrote have no seals. There a zeroed block or a key out of place is noticed, but the loss of a single slot may still show only in `verify`. A seal guards against accidents, not against the archive's keeper.
