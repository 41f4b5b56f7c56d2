# A refused `--vouch` deleted the markers

**Found by** an independent test of power loss. Two of three witnesses were killed, and one had a bad sector in one of its two shards. `--vouch` was refused. After that a plain start could not bring back the sound shard either.

**Cause.** Each store deleted its marker as it opened under `--vouch`, to be sure that no stale one outlived the word. Any start that ended early, for any reason, had by then destroyed the proof that the disk was current.

**Fix.** Opening only checks that the marker can be replaced. It is replaced when the witness takes the word and becomes good, before it sends anything.

**Test.** `TestVouchedStartThatEndsEarlyLeavesTheMarker` fails with the deletion put back.

**Cost.** None.
