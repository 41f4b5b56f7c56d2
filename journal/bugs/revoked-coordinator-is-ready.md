# A revoked coordinator looks ready

**Found by** an independent test of revocation.

**How it showed.** Fifteen seconds after its revocation a coordinator was 134 batches behind, yet `/readyz` said `ok` and `lockledger_ready` was 1. Monitoring thus showed a standby that could never lead. `status` was right.

**Cause.** `/readyz` fails only if a shard reports a trouble, and a coordinator's own revocation is not among those.

**Open.** One fix was tried and undone. The coordinator reported the revocation in its own ledger as its trouble, which passed the script. But a second run of the test showed that witnesses can stop giving it the log before it has that batch, so it said only "catching up". The witnesses must tell it.

**Case.** [test/known/revoked-coordinator-is-ready](../../test/known/revoked-coordinator-is-ready)
