# A netting job whose records grow while it waits ends every reader of the feed with a gap

**Found by** an independent test.

**How it showed.** An `Apply` that deletes 4,320 records waited behind holders who gave each 64 KiB. Its step in the feed then had 283 MB of old values, which no page can hold, so every reader ended with `ErrGap`.

**Cause.** A request's values were bounded only when it asked.

**Fix.** From rules 6 a job that has waited, or a commit, gets `ErrTooLarge` if it would replace over 128 MiB in its shard. That is four times what it may ask for, so jobs that worked go on working.

**Test.** `TestARequestThatWouldOverwriteTooMuchIsRefused`.

**Cost.** One pass over the writes of a request that has over 2,048.

**Left.** A pin's writes cannot be refused, since its home has decided. So a job across shards could still leave such a gap in a later shard, until [steps came in pieces](pinned-netting-job-leaves-a-feed-gap.md).
