# An empty witness could take over 30 s to rejoin

Found by measuring on separate machines, where it took 24 to 43 s ([starting-sooner.md](../starting-sooner.md)).

**How it shows.** On one busy machine, with three witnesses, a coordinator and the load on 4 cores, and 3 million records:

| grants offered a second | the witness's link | good again after |
|---|---|---|
| 30,000 | 60 MB a second | 24 s |
| 120,000 | 60 MB a second | 30.2, 30.2 and 27.9 s |
| 120,000 | no limit | 16.9 s |

So it shows only narrowly here, and not in every run. In the first run at 120,000 those cores carried about 100,000.

**Cause.** In that run the copy took 17 s, and the replay of the log since its checkpoint 13 s more. A checkpoint comes over one link, since no two witnesses have the same one.

**Tried, and not kept.** A checkpoint became due after a sixteenth of its size in log, in place of a quarter. The witness was good after 24.9 s, against 25.4, in one run each.
The copy took 17 s both times, which is the link's limit, and the replay 7.7 and 8.1. Most of that log is written during the copy. A copy from several peers was not built, and would not help where the witness's own link is the limit.

**Fix.** The copy is compressed, keeps its link full, and on a slow link is of a fresh checkpoint. The same case then took 15.7 to 18.6 s ([after-a-burst.md](../after-a-burst.md#a-refill)). Separate machines were not timed again.

**Tests.** `TestARefillIsCompressed`, `TestAWitnessOnASlowLinkCopiesAFreshCheckpoint` and `TestTheLeaderSendsNoBatchesThatAWitnessWouldDrop`.

## The gap during a refill

It [seemed to have grown](../rules-2-cost.md#faults-ba966b8) since d2bb209. Three builds took turns at the scenario `refill`, with a million records and 30,000 grants a second, at a load average of 150 to 630.

| build | longest gaps, ms | median |
|---|---|---|
| today's | 37, 55, 62, 33, 31, 28, 356, 29, 802 | 37 |
| the same without the [second sync](damaged-last-sector-unnoticed.md) of each write | 16, 26, 50, 38, 22, 21, 24, 100, 44 | 26 |
| d2bb209 | 25, 22, 62, 14, 17, 61, 42, 16, 19 | 22 |

So that fix probably did it, though seven pairs of nine on such a machine are no proof. All nodes shared one disk with the refill's writes, for which a round now waits twice.
The second sync guards acknowledged writes, and stays. The two longest gaps are unexplained: the last came beside many builds on the same disk, in a refill that took 34 s in place of 4.
