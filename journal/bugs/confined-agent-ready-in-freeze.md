# A confined agent looks ready in a freeze

**Found by** an independent test of permissions.

**How it showed.** In a freeze, an agent with prefixes answered `/readyz` with 200 while its `Acquire` was unavailable. An agent without prefixes failed the check, as it should.

**Cause.** The probe accepts `Forbidden` as success, and the ledger checks prefixes before the freeze.

**Open.** No fix has been tried.

**Case.** [test/known/confined-agent-ready-in-freeze](../../test/known/confined-agent-ready-in-freeze)
