# An `Apply` at the size limit was saved within a shard, and invalid across shards

Found by an independent test of shards.

**How it showed.** Sixteen `Put`s of 64 KiB and one `Add` were saved in one shard. With the counter in another, the call gave a bare `ErrInvalid`.

**Cause.** The limit is 1 MiB of new values, and nobody counted the sums. Across shards they go into a commit, which then did not parse.

**Fix.** Both paths count what the job writes, once it has been worked out, and give `ErrTooLarge`. Within a shard that is the ledger's answer, under rules 2.

Counting 20 bytes for each `Add` before sending is simpler, but refuses calls that are within the limit. Letting a commit be larger changes what parses, in signed frames, parcels and checkpoints.

**Test.** "sums at the limit" in `TestJobs`, on one shard and on two.

**Cost.** Within a shard, an `Apply` that its sums take over the limit used to be saved.
