# Under overload almost nothing succeeded (mended on thin links, open on shared cores)

Found in the project's own runs of `overload` ([overload.md](overload.md)), and repeated in the simulator when an eased test was put back.

**How it showed.** On thin links, at three times the capacity, no job succeeded. Every holder lost its lock, honest leaders were accused 63 times, and service did not return.

**Causes and fixes,** with the worst 2 s as a share of the capacity:

| change | goodput | locks, accusations, recovery |
|---|---|---|
| none | 0% | all wrong |
| [no resends onto a backlog](bug-relay-storm.md) | 0% | all right from here on |
| also a long round first cuts the window to what is in flight, since 1,024 had never been tried | 3% | |
| instead a floor of 16 in place of 64, which for 16 clients was a queue longer than the deadline | 0%, and 95% two windows later | |
| both | 85% | |
| both, and writes keep their floor of 64: **kept** | 78 to 93% with eight seeds | |

Real processes then showed two faults in that. The window followed the requests in flight down to nothing as one delivery certified them, so it is now cut once, and one pause leaves it at 64 or more.
And witnesses that were short of cores [passed for a longer path](bug-near-witnesses-lost.md). With both mended, eight seeds give 86 to 125% of a capacity that other changes had lowered by a quarter.

**Test.** `TestOverloadKeepsItsGoodputAndEnds`, now a plain assertion of all the targets, and `TestOnePauseDoesNotCloseAWindow`.

**Cost.** After one long round a quiet client's window is small, and a burst then needs some rounds to open it, by a quarter in each.

**Still open.** The scenario `overload` on real processes, at a load average of 30 to 40 on 32 cores, gave 17 and 21% before, and 53 and 80% after. At 70 or more it gave 1 to 24%, before and after.
Such a machine starves the load's generator too. Both before and after, some runs were not normal within 2 s.

A later run of the scenario, on an otherwise idle machine, gave 20%. So other work on the cores is not the whole cause.
