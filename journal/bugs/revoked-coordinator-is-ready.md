# A revoked coordinator looks ready

**Found by** an independent test of revocation.

**How it showed.** Fifteen seconds after its revocation a coordinator was 134 batches behind, yet `/readyz` said `ok` and `lockledger_ready` was 1. Monitoring thus showed a standby that could never lead. `status` was right.

**Cause.** `/readyz` fails only if a shard reports a trouble, and a coordinator's own revocation is not among those.

**What failed.** One fix was tried and undone. The coordinator reported the revocation in its own ledger as its trouble, which passed the script. But a second run of the test showed that witnesses can stop giving it the log before it has that batch, so it said only "catching up".

**Fix.** Each witness says in its status to a coordinator whether its log revokes that key. The coordinator is unready while any witness that it hears says so.

**Elsewhere.** With no coordinator up, `members submit` said that the new witness was catching up or out of reach, since a node is ready only while it hears a coordinator. Witnesses now name whoever does not answer before anybody who is merely not ready.

**Tests.** `TestARevokedCoordinatorIsNotReady` and `TestAChangeThatLacksACoordinatorSaysSo`.

**Cost.** One byte in each status.
