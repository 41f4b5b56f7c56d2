# One damaged shard barred `--vouch` for all

**Found by** an independent test of power loss. After a power cut and the loss of a site, two witnesses each had a bad sector, in different shards. Each shard had a sound majority, but both witnesses exited under `--vouch`, so none served.

**Cause.** The word was one flag for the process, and a damaged or emptied shard made the whole start fail.

**Fix.** The node first opens every shard under the word. Those that are damaged or emptied then start as they would without it, with a warning. If no shard is whole, the start is refused as before, and nothing is set aside.
A peer that shows a disk to be an old copy still stops the process, since the word itself was false.

**Test.** `TestTheWordCoversTheShardsThatAreWhole`, on real processes, with a shard that is first damaged and then emptied.

**Cost.** None.
