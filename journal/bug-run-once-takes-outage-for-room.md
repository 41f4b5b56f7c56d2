# `run --once` took an outage for room in a full shard

Found by an independent test of the [fix for full shards](bug-run-once-repeats-on-full-shard.md).

**How it showed.** While `run` waited for room, the coordinators were away for 2 s. It committed, was refused and gave up, and the next host did the job again.

**Cause.** That no witness called the shard full counted as room.

**Fix.** The [same](bug-run-once-asks-until-lock-is-lost.md): it tries the commit in place of asking. The question before a job now heeds a witness that has no leader, too.

**Test.** `TestAFullShardServesOnAndEmpties`, which has such an outage.

**Cost.** Two rounds every tenth of a lease while it waits.
