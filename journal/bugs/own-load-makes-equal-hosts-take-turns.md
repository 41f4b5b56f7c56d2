# Load alone made two equal hosts take turns

**Found by** an independent test of [trying a standby](../slow-leader.md), which caused it. No release had it.

**How it showed.** Each coordinator had one core to itself, and 250 clients kept the leader's two thirds busy. Within seconds the lead moved, and a minute later it moved back.

**Cause.** A nap also timed the wait for Go's scheduler and the process's own threads. It counted for the share of the cores that the process left unused, which was still a third.

**Fix.** A nap counts for the share of the work on those cores that was not the process's own, by the kernel's counts. That includes what a hypervisor reports as taken.

**Test.** `TestALateNapCountsOnlyAsFarAsOthersUseTheCores`. The find's script then saw no trial in two runs, against four of four. Busy loops and real-time slices on the leader's cores still moved the lead, in two runs each.

**Cost.** A leader that is stopped by signals or a quota no longer looks slow, nor does one under a hypervisor that reports nothing. Only Linux has the counts.

**Not tried.** By reading, a container with a quota on a busy host of many cores has rivals on all of them. A leader that its own load throttles there may still look slow.
