# One test stopped the holder in another

Found by CI, where `TestLiveHolderOutlastsItsLease` lost its lock. The fault was in the tests.

**How it showed.** The holder lost a lease of 2 s on its first renewal. The cluster had logged nothing.

**Cause.** `TestTheLargestProofReachesAWitnessAndIsExported` began at the same moment in the same process, and copies 64 MiB at a time under the race detector.
In failing runs `GODEBUG=gctrace=1` showed a mark phase of 2.6 to 3.4 s, with one worker spinning throughout. We take it that the collector waited for the detector's check of a copy, which cannot be interrupted, while goroutines that allocate waited for the collector.

| the two tests alone | runs | lock lost | least time left, of the usual 1.4 s |
|---|---|---|---|
| together | 20 | 2 | none |
| together, with `GOGC=off` | 10 | 0 | 1.35 s |
| together, without the detector | 20 | 0 | 1.27 s |
| one after the other | 20 | 0 | 1.36 s |

**Fix.** The proof's test runs alone. Neither test's limits or work have changed.
A probe that allocates every few milliseconds then found no stall of over 0.6 s in two runs of `e2e` and one of the other packages with real clocks, all on a loaded machine.

**What misled.** We first suspected the disk, since the test before deletes 600 MB. And in most failures a goroutine that only sleeps was never late, which looked like a renewal that the client had not sent.

**Cost.** `e2e` takes up to 8 s longer.
