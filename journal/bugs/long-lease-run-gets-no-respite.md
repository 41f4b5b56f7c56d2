# Respites did nothing for `run` with a long lease

Found by an independent test of leases. The [respites](no-standby-loses-locks.md) had brought it.

**How it showed.** In an outage of both coordinators, `run` kept its lock with a lease of 20 s or less, and stopped its command with 30 s or more.

**Cause.** A respite left the holder 3 to 4 s whatever its lease, and `run` stops its command when a tenth of the lease is left.

**Fix.** A respite is longer by that tenth. A shorter time between SIGTERM and SIGKILL would have broken what `run` promises.

**Test.** `TestAHolderKeepsItsLockWhileAMajorityHearsIt` now wants a tenth of the lease left throughout.

**Cost.** A witness that has rebooted gives no notice for 4 s and a fifth of the lease, in place of a tenth.
