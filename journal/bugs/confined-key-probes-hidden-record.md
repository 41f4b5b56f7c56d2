# A confined reader can tell that a hidden record is made or deleted

**Found by** an independent test of permissions.

**How it showed.** An altered reader asked `List`'s questions about other places in a transfer's pin. It learned whether another bank's record was made or deleted in at least five of six transfers, but no name or value.

**Cause.** `ListDecided` checks no rights. The asker picks `Claim` and `HasValue`, and the home shard has no names to check them against.

**Open.** No fix has been tried.

**Case.** [test/known/confined-key-probes-hidden-record](../../test/known/confined-key-probes-hidden-record)
