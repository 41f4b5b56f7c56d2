# Evicting one labelled worker stopped all the others of its agent

**Found by** an independent test.

**How it showed.** Each call of the evicted worker made the agent send every caller away for a second.

**Cause.** The agent took the denial of any of its sessions for its own.

**Fix.** It probes its usual session first. If that is served, the caller gets the denial with its proof. To go by the usual session's calls alone would have told workers with a label or a lease that they are denied, when their agent's key is revoked and they should move.

**Test.** `TestCallersOnTheNetwork`, in "outlast another's eviction".

**Cost.** A probe for each such refusal. An evicted worker that has two agents still moves after 2 s of refusals, so only a revocation stops it for good.
