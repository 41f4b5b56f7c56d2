# `revoke` says that it has barred a witness

**Found by** an independent test of the operator's tools.

**How it showed.** The owner signed a revocation of a new witness's key before it had recorded that change. The operator was told "Revoked the coordinator riga in every shard", and that witness went on countersigning.

**Cause.** Only the owner's step refused a witness's key, and the owner's cluster file did not list it yet.

**Fix.** The operator's step checks the key against the file in force too, and says to replace the witness.

**Test.** `TestAWitnessThatTheOwnerHasYetToRecordIsNotCalledRevoked`.

**Cost.** None.
