# `CallOff` waited for a dead shard that had neither the job's id nor its records

**Found by** an independent test. It is fixed in a cluster that begins with rules 6, and **open in one that was upgraded or restored.**

**How it showed.** With one shard of two down, 13 of 19 call-offs of jobs in the other waited until their deadlines.

**Cause.** A call-off must know whether a `run --once` has started the job. That is in the mark `ID#run-1`, which falls into any shard unless the id has a tag.

**Fix.** Before its first mark, a run saves a **gate**: an id whose name ends in the first number that puts it into the job's own shard. A call-off calls the gate off first. If that succeeds, no run has started and none can. If the gate is used, it goes by the first mark, as before.

So the marks stay the only record of a start, and the gate is only a short cut. That is what makes it safe to leave out. It shows nothing about a mark that was saved without one, so it counts only where the cluster's first file has rules 6, and no restore has brought in other marks.

**Test.** `TestACallOffNeedsOnlyTheShardOfItsID`, and `TestACallOffFindsAStartedRunInAnyShard`, which fails if a run does not save its gate. `TestACallOffNeedsOnlyTheShardOfItsIDInAnOlderCluster` is expected to fail.

**Cost.** A job's first run takes one more id and two more rounds, unless its first mark is in the id's shard anyway, as with a tag or a single shard.

**What was turned down.**

| option | against |
|---|---|
| Name the marks themselves so that they fall into the id's shard | A restored cluster cannot tell which names its marks have, and a run that missed one would pay twice. |
| Use gates for jobs dated after the rules rose | No cluster file has the time of a rise, and a caller chooses the date. The log would have to keep that time and prove it. It is the option to try next. |
| Save the id as unclear while the mark's shard is silent | That stops the job at once, but an outage of a second would leave a job that never ran in doubt for good. |

**Also left.** Behind an agent on the network, Python, TypeScript and Java check the first mark themselves, and know nothing of gates. Their job is now stopped at once, but their answer waits for the mark's shard.

**Workaround.** Give the id a tag, which its marks share.

**Tests that changed.** Three made a run's marks by hand, with no gate, which no `run` does in such a cluster. `TestACallOffReadsTheMarksOfEarlierRuns` now runs as before under rules 5, and with gates under rules 6.
There its id that is only named like a mark has a tag, as have the ids in `TestAMemberGetsItsOwnPastAndNoOthers` and `books.txtar`.
The second reader of that change found a hole: a run saved no gate if it found a first mark, which another job with the id `ID#run-1` can have made. A call-off then denied the run. Every run now asks for the gate, which costs a repeat one round.
