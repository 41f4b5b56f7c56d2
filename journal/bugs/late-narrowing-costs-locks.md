# A late renewal with fewer prefixes costs all locks

**Found by** an independent check of recorded calls. A client that was renewed less than a lease and 3 s before its expiry, and held a lock outside the new prefixes, lost every lock.

**Cause.** The log put a narrower credential off while any ticket lay outside it, so the old one could expire first.

**Fix.** Under rules 4 (`RenewalsKeepLocks`) only a waiting request puts it off, and the client withdraws those before it asks. Held locks stay, and can be committed. Until they end, the client uses no gateway that may not read them. The earlier design had the client give such locks up shortly before the expiry. That cannot work within the last lease, which the holder has been promised, so it is deleted with its timer.

**Test.** `TestALateRenewalWithFewerPrefixesKeepsTheLocksWithinThem`. `TestALockOutsideNarrowerPrefixesTakesNoOtherWithIt` expected the outside locks to be lost, and now expects them to last and commit. `TestARenewalKeepsTheLocks` expects busy for a waiter in place of a holder.

**Cost.** A lock outside the new prefixes can be held, and committed once, after the old certificate's expiry. Eviction or revocation ends it.

**Later.** That cost was a bug, and [its fix](spared-lock-outlives-its-certificate.md) spares no lock. The log still takes the credential at once.
