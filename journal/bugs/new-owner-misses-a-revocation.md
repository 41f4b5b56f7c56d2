# A new owner did not learn of a revocation

Found by an independent test of the owner's key.

**How it showed.** The owner revoked two keys while an order for a new owner's key waited. A restore from the new directory enrolled both again.

**Cause.** The new directory got its copy of the old one only when the order was signed.

**Fix.** The old directory notes where the new one is. While the order waits, each command that signs copies again, which covers enrolments too.
Refusing the revocation would be safe for the restore, but a leak cannot wait for a change that is stuck.

**Test.** The transcript `restore-newest.txtar`.

**Cost.** None. If the new directory is out of reach, the command still signs, and says to repeat it there.
