# A cluster file with two owners, and a forged backup of format 1

Both were drawn from this journal by reading.

**The repeated member was fixed before the release.** [second-verifier.md](../second-verifier.md) describes the state before d4eaf39. Since then both parsers refuse such a file, and the vectors "a repeated member" and "a repeated member, with an escape" hold them to it.

**The forged backup is beyond a fix.** Format 1 has no signature, so a forgery is byte for byte what a true backup of other records would be, and true ones must still open.
`restore` calls such a file UNSIGNED and prints its SHA-256. It refuses one for any cluster that was made or restored in format 2 (`TestOnlyAnOldClusterHasUnsignedBackups`). The README's limits say so.
