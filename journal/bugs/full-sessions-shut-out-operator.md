# Workers' sessions could shut the operator out

Found by an independent reading of [the allowance](large-reads-kill-every-witness.md), and shown in a ledger test.

**How it showed.** Once a few keys had filled the sessions' share, no key could open one. That included the operator's, which is the only one that can evict or revoke them.

**Cause.** All roles drew on one share.

**Fix.** An operator's key may always have 256 sessions, which is 256 commands in ten minutes. Giving every key some would leave the share unbounded under thousands of keys.

**Test.** `TestAnOperatorGetsInWhenTheSessionsShareIsFull`, which failed before.

**Cost.** Up to 256 KiB beyond the allowance for each operator's key.
