# A follower started in one shard's outage misses another's commits

**Found by** an independent test of the change feed.

**How it showed.** `changes --follow` was started while one shard of two hung. Ten puts were then acknowledged in the healthy shard. After the outage the follower printed later commits, but not those ten, and gave no warning.

**Cause.** `changes.Now` waits for every shard's present, and then reads on to a second set of presents to reach a cut, discarding the commits between. So "now" moves to the outage's end.

**Open.** No fix has been tried.

**Case.** [test/known/follower-starts-late-in-silence](../../test/known/follower-starts-late-in-silence)
