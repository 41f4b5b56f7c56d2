# A confined agent looks ready in a freeze

**Found by** an independent test of permissions.

**How it showed.** In a freeze, an agent with prefixes answered `/readyz` with 200 while its `Acquire` was unavailable. An agent without prefixes failed the check, as it should.

**Cause.** The probe accepts `Forbidden` as success, and the ledger checks prefixes before the freeze.

**Fix.** `Ping`, which both health checks use, tries a name under one of the key's prefixes. It falls back on the refusal only in a shard where the key can have no record, as with the prefix `{bank}/`.

**Test.** `TestAConfinedKeysPingFailsInAFreeze`, which fails without the fix.

**Cost.** A confined key's probe now takes a ticket, as other keys' probes do.

**Dropped on paper.** Having the ledger answer `Frozen` first. That changes what a batch does, and takes `List` from confined keys in a freeze.
