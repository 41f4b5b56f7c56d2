# A dashboard with a revoked key shows an outage

**Found by** an independent test of the operator's tools.

**Promise.** The dashboard says what its profile cannot know ([the changelog](../../CHANGELOG.md)).

**How it showed.** With its key revoked, the page said "Not serving" and "no shard is serving" of a healthy cluster, and `status` said `DOWN`. Both also named the revocation. An expired profile gets "Not known".

**Cause.** `inspect.Shard.Refused` matches the start of only one of the two messages that `problem` has for a refused profile.

**Fix.** Both messages now start alike. The page says "Not known", and `status` says `UNKNOWN`.

**Test.** `TestStatusCallsNoShardDownThatRefusesARevokedProfile`, which fails without the fix. The dashboard asks the same method, and its browser test covers what follows from that.

**Cost.** None.
