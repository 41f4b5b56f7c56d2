# `run --once` marks a job before it starts

## The problem

`run` can die between a job's last act and the record of it. Whatever the next `run` does is then wrong for one of two cases that look alike: it does a finished job again, or leaves an unfinished one undone.

## The earlier decision, and why it is reversed

Marks were built once before, in about 50 lines, and thrown away. One trial of each row on real processes gave:

| the first `run` | payments without marks | with them |
|---|---|---|
| is killed after the job has paid | 2 | 1 |
| is killed before that | 1 | 0 |
| loses its lock before that | 1 | 0 |

We read that as one wrong row against two, and kept the promise that a job which has not succeeded is run again. Counting rows was the mistake.
The second payment is silent, exits with 0, and may be beyond repair. The missing one exits with 71 on every host, and one command mends it. The first attempt also had no such command, so a reboot stopped a job for good.
A job that is safe to repeat can have the old behaviour with `--again`. A job that is not had no way to ask for the new one.

## Where the mark lives

| option | for | against |
|---|---|---|
| A record, deleted at the end | No memory is left behind. | It shows in `list`, `export` and the feed. A restore to a cut takes it back, and so would need a reserved name and a rule of its own. |
| A state of the id in the ledger | One id for each job, and every client would see it. | Spent ids are only ever appended, and an id's chain has one write. It changes the table, snapshots, the rules and both verifiers, for one command. |
| **Further Once ids** | They have the job's date, prefix and quota, stay out of lists and feeds, and a restore keeps them already. No node changes. | 48 bytes for each start and each failure, for good if the job has no date. They may be in other shards than the id. |

Only the last was built. The other two were judged by reading.

The marks are one sequence, `ID#run-1`, `ID#run-2` and so on. A start is saved as done and a failure as failed, and only the last counts. Since an id is written once, the sequence is a compare-and-swap:
a `run` that wakes late with a failure finds its number taken by the start of an `--again`, and clears nothing. A record would have needed a token for that.
The end of the sequence is found in doubling steps, since a job under cron can fail thousands of times.

`run` holds the number after its start from before it saves the start. So a shard that fills or freezes during the job still takes the failure, and a shard with no room leaves no start behind.

## What counts as an ending

- A failure that `run` has seen clears the mark. At first so did death by a signal, which [paid twice](bugs/signalled-job-pays-twice.md).
- A job that `run` stopped for a lost lock keeps its mark. It may have paid, and its status says nothing. Clearing it would also race with the next holder, so the result would depend on who came first.
- A lock that is lost before the gate opens clears it, since the guard knows that nothing ran.
- An `--again` whose program [fails by itself](bugs/stopped-run-clears-its-mark.md) clears the mark too, although the first run is still in doubt. So `LOCKLEDGER_REPEAT` is set after any earlier start, and not only with `--again`: the retry of a failed repeat must not pass for a first run.

## What is left

- If the write of a start has an unknown outcome and the lock is lost too, `run` cannot tell its own mark from the next holder's. It exits with 76, and the next run may get 71 for a job that never started.
- A dated job that is retried more than a retention after its start now always gets 66, since its mark is forgotten. Before, it did so only if the shard had forgotten some other id of that date.
- A `run` that is killed between its mark and the command's start leaves 71 for a job that never ran. No order of the two closes that window. Saving the mark only once the guard is ready would narrow it to about a round, and is untried.

## What it costs, and how it was tried

A first run takes three more rounds: two to take the marks, and one to save the start. These are means of 40 runs of `true`, alternately, on two shards. Clusters and commands shared four cores of a busy machine, with steal under 0.1 of a core.

| build | ms for each run |
|---|---|
| 0.5.0 | 126, 119, 108 |
| with marks | 125, 137, 122 |

One run after 250 failures of its id took 290 ms.

Then `run` got a signal at a random moment of its first 260 ms, 72 times for each signal, on three shards. A plain second `run` followed. No job paid twice.

| signal | paid once, and the second run exited with 0 | 71, and had paid | 71, and had not |
|---|---|---|---|
| SIGKILL | 53 | 4 | 15 |
| SIGTERM | 72 | 0 | 0 |
| SIGSTOP for longer than the lease | 72 | 0 | 0 |

The four would have paid twice before. The fifteen are the price.
