# stops-a-dead-holders-lease

An independent test with an altered coordinator found it. A lease of 5 s lasted over 40.

**Cause.** Each epoch's end dropped unsettled time, and a gap counted for at most 150 ms.

**Fix.** One silence is excused 3 s of these in all. Counting all of it would shorten a live holder's time in an ordinary failover. Each gap over 150 ms now costs a walk over the timers.

**Test.** `TestALeaderCannotStopADeadHoldersLease`. [excuses.md](../excuses.md) has the shared cause and what is left.

**Epochs without a certificate.** Leases were scanned only at certificates, so epochs that logged none stopped them all the same. Now 600 ms of batches bring a scan too. A leader that has had frames countersigned also counts as able to expire a session, so it gets a delay record if it does not. Silence is counted as before, so no lease is shorter. `TestEpochsWithoutACertificateStopNoLease` shows both.

An independent test of the fix added `TestNoPaceOfBatchesOrEpochsEndsALeaseEarly`.
