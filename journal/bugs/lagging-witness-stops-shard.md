# A lagging witness stops the shard once it is needed (the gap is open)

Found by [runs on separate machines](../spares.md#two-witnesses-and-then-the-leader-lose-power), with gaps of 7 s and lost locks.

**How it shows.** In the simulator one witness's jobs take up to 2 s, and another is killed. Grants stop for over 4 s, and the holder lost its lock. `status` had called the slow one no spare.

**Cause.** A shard runs at the pace of its fastest majority. A witness that is then needed must first replay what it is behind, and each round waits for its check and then its sync.

**The lock** is now kept, by [respites](no-standby-loses-locks.md).

**For the gap** these were weighed:

| way | against |
|---|---|
| Pace the leader by the slowest witness that is up. | One slow site would slow every call all the time, to shorten a gap that needs f more failures. |
| Save a batch while it is being checked. | A witness would store batches that it then refuses. Its best case was built, a check that takes no time. Over eight seeds the gap fell from between 3.4 and 4.8 s to between 2.4 and 3.5, still over the limit of 2.25. It was not kept. |
| Begin a sync before the last has ended. | Only this would leave one delay, since a batch otherwise waits for the sync under way and then for its own. But a start takes a whole write behind a torn one for damage, so a power cut could then cost a disk. It was not built. |

Its pause and one sync cannot be avoided, since a majority must check and save every grant. The issue stays open because the last of those ways could spare the second sync.

**Test.** `TestSlowWitnessIsNeededWithoutAGapOrSaysThatItIsNoSpare`, which is expected to fail. The scenario `slow-witness` misses its 250 ms on real processes, as it must while the needed witness pauses for 300.
