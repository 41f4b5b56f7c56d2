# A netting job across shards whose records grow while it waits leaves a gap in the feed

This is what the fix of [grown-netting-job-leaves-a-feed-gap](grown-netting-job-leaves-a-feed-gap.md) has left. We showed it with that test's script and a second shard. **It is open, and no fix has been built.**

**How it shows.** An `Apply` deletes 4,320 records in its second shard, and each has grown to 64 KiB when its turn comes. Every reader of the feed ends with `ErrGap`.

**Cause.** That shard has only a pin, and must make whatever writes the home has decided.

**What to try.** The client knows the granted values, and can refuse the job before the decision. Behind an agent the worker must work that refusal out from the proof, in all four languages, or it would be an unknown outcome.

**Test.** `test/known/pinned-netting-job-leaves-a-feed-gap`.
