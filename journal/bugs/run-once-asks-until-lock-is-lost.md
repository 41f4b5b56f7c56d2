# `run --once` spent its lock on a question

Found by an independent test of the [fix for full shards](run-once-repeats-on-full-shard.md), which caused it.

**How it showed.** A job succeeded 2.7 s into a hang of most witnesses. `run` asked them for 2 s whether the shard was full, lost its lock, and never sent its commit. The next host did the job again.

**Fix.** It commits at once.

**Test.** `TestASuccessIsSentWhileTheWitnessesHang`.

**Cost.** None.
