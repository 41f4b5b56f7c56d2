# `evict` and `locks` needed every shard

Found by an independent test of operating a cluster.

**How it showed.** With one shard down, `evict` sent nothing to the healthy shard that had the stuck holder, and `locks` listed nothing.

**Cause.** Both gave up at the first shard that did not answer, as did `locks --hottest`.

**Fix.** They ask all shards at once, act on those that answer, name the others and exit with 1.

**Test.** `TestAShardThatIsDownHidesNoOthersHolders`.

**Cost.** A short id is checked for ambiguity only among the shards that answer.
