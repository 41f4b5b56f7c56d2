# `run --once` took an outage for room in a full shard

Found by an independent test of the [fix for full shards](run-once-repeats-on-full-shard.md).

**How it showed.** While `run` waited for room, the coordinators were away for 2 s. It committed, was refused and gave up, and the next host did the job again.

**Cause.** That no witness called the shard full counted as room.

**Fix.** It no longer waits for room, since [the shard takes its id](run-once-repeats-on-full-shard.md), where the tests and the cost are. The question before a job now heeds a witness that has no leader, too.
