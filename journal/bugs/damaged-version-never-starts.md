# A garbled version kept a witness from starting

**Found by** an independent test of operating, which zeroed a log file from its eighth byte. The witness took it for data of format 1, exited at every start, and advised stopping the cluster.

**Cause.** Any other version with a checksum that was not this version's passed for a foreign file, which a store must not touch.

**Fix.** A file is outdated only if its own checksum fits, or it is the upgrade's fence, by name. It is from a later release only if its version is at most 32. All else is damage.

**Tests.** `TestGarbledVersionIsDamage` fills each kind of header with four patterns. `TestUnknownVersionIsNotDamage` is unchanged.

**Cost.** None. Damage that leaves the magic, writes a version from 3 to 32 and also changes the rest of the header still passes for a later release. Ruling that out would bind every later version to this header's layout.
