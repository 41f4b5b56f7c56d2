# With the longest retention, ids were forgotten at once

Found by an independent test that tried faults from public reports on other systems.

**How it showed.** With Go's longest duration as the retention, one `add --once` sent three times paid three times. A little less, and every command with `--once --timeout` exited 75.

**Cause.** The rules add a minute to the retention, and the client and the commands add the time. Both sums overflowed.

**Fix.** All of them count a century at most. For the rules that holds from number 2, so old logs replay as they ran, and a cluster that has such a retention is mended by the upgrade. Refusing such a value would have left those as they were.

**Test.** `TestTheLongestRetentionKeepsIDs`, which failed before.

**Cost.** None.
