# Retiring the old keys evicts a client that has its new certificate

**Found by** an independent test of permissions. With 5 s between copying the certificate and `--retire-old-keys`, `run` lost its lock.

**Cause.** The shell did not act on a new cluster file: the certificate's watcher slept on for the 30 s that it had chosen before the owner changed.

**Fix.** Each new cluster file wakes the watcher, which then reads every second while two owners count. Always reading every second was ruled out, since that is a twentieth of a crowd's work.

**Test.** `TestAClientThatHearsOfANewOwnerWatchesItsCertificate`.

**Cost.** Two reads of a file at each change of members. A client still needs the second that any renewal may take.
