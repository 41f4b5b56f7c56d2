# After a restart of `up`, a renewal lifted a key's limits

Found by an independent test of permissions.

**How it showed.** `cluster/worker` was given a confined key. After a restart of `up`, a plain renewal gave that key every record for ever.

**Cause.** Each start added a note with only the role, and a renewal copies the last note.

**Fix.** `up` notes only a key that has no note, and takes that note from the key's certificate.

**Tests.** `TestAnotherStartAddsNothingToTheOwnersNotes` and `TestAStartNotesTheLimitsOfAnUnknownCertificate`.

**Cost.** None. Bare notes that 0.4.0 has already added stay, so look at `lockledger clients` before renewing such a key.
