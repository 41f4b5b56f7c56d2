# A timeline lost the length of a hold across shards

An independent test held records of two shards for 6 s. The timeline showed 404 of 511 holds as blank, or as "0 ms to 6 s".

**Cause.** `history` dates such a write by its decision in another shard. The follower gave its own shard's state for every shard, so the decision was never found.
The write was then dated from its grant, or not at all if the grant was in an earlier replay.

**Fix.** The timeline asks for `OwnTimes`: each step is dated by its own batch, which is when the lock was freed for its waiters. `Runs` gives nothing for another shard.
Mending `Runs` alone would have copied the deciding shard again at every refresh.

**Test.** `TestTimelineOfAHoldAcrossShards`.

**Cost.** A hold ends about a round later than the time that `history` gives its write, or a lease later if its worker died in between.
