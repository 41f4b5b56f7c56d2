# CI on a host half as fast

**The problem.** Every step of `.ci/run` passed on one machine with 32 cores, and the same commit failed on another.
There the steps that only compute took 1,825 s and not 1,038. Packages with real clocks took 1.7 to 2.4 times as long while all cores were busy, and no longer at all once they were not.

**Showing it.** Two packages with three tests each, on three cores and under the race detector, failed in the same three ways within five minutes.

| failure | cause | change |
|---|---|---|
| `TestJobs`, `TestThroughAgents/endings`: "context deadline exceeded" | One minute covered all the parts of a test, which needs 19 s on three idle cores. Four other tests had each been given more time separately. | `lengthy.Context` gives five minutes, and is there only to tell a hang. The four patches are gone. |
| `giving up`: a record has "1" | The test closed a worker whose `Apply` was waiting, and released the lock at once. The agent withdraws that call when it sees the stream end, which can be later. The worker had been told "unknown", so no promise was broken. | The test waits until the waiter has left, with the lock still held. A second reader showed that five minutes for that would hide an agent that never withdraws it, since an `Apply` leaves by itself after 54 s. So it waits 20 s. |
| `owner.txtar`, only when starved further | A stopped archive goes on for one second, and fetches the rest at its next start. | The script waits for the archive before it stops it. `restore-to-end.txtar` still checks that second. |
| the packages' tests of a book, likewise | A new book replays all earlier tests' log, and a question waits 10 s for it. | They wait for the book first. |

Starved three to four times over, with a disk that eight other users kept busy, six more tests failed: `books.txtar`, `TestTransfersToAFeeAccountAreEachWholeAndInOneOrder`, `TestANettingJobIsAllOrNothing`, `TestDeadWaitersLeaveTogether`, `TestInterruptedDemoCleansUp` and `TestDrillLies`.
Each ran out of time or met one of the product's own limits, such as an `Apply`'s 54 s, and none gave a wrong answer. They are unchanged, as is TypeScript's "a long line of calls", whose 3 s of work took 22 and outlasted its hold. CI now runs half as many of the two heaviest packages' tests at once.

The stages with real clocks also ran both at once, beside 16 busy loops, which made some steps three times as long. That TypeScript test failed again, two tests in the browser ran out of time, so did the writes that prepare `TestReadersGetWhatOnlyWitnessesThatHaveLeftHave`, which now have five minutes, and the upgrade's drill had [one failed call](bugs/restart-fails-a-busy-try.md).
In `TestJobs`, 200 transfers across shards on one record met an `Apply`'s 54 s. They take 2.5 s on an idle machine, as under 0.6.0, and that test is unchanged.

**Where the compute stage's time went.** Processor seconds, from samples of each step:

| step | seconds | note |
|---|---|---|
| 4,384 random runs | 7,700 | 0.8 s for a plain seed, and 7 for a busy one |
| the scenarios under the race detector | about 3,500 | from the first quarter of them |
| 117 mutants | 2,600 | nearly all compiling: 22 s each, and 15 with `-l -dwarf=false`. `-N` and `GOGC=400` added nothing |
| the ledger, the liar and the audit under the race detector | over 3,000 | |

That is about half of the 33,000 that the stage had. The guess was that the rest is contention: 15 kinds of random run each started 32 simulated clusters at once, which took 95 GiB.
They now take turns in two lines, with the same seeds. The scenarios run without the race detector, as the simulator's other tests already did: a simulated cluster has one thread.
The stage then took 882 s from an empty build cache, where it had taken 1,038 from a full one. So contention was less of it than we had guessed.
