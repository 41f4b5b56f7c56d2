# The independent check of 0.4.0

A model that wrote none of the code made this check. **No run lost a write, granted conflicting locks, gave a wrong value or convicted an honest coordinator.**
It found three bugs, of which two are still [known issues](../README.md#known-issues). [The final check](final-check.md) has the checks of earlier releases.

## Method

Five client processes use the Go client's calls, with short deadlines, cancellations, panics and sudden deaths. Each step is written down before it is sent.
Three more processes follow the change feed. At the end every record and every job's outcome is read back. A checker that shares no code with the product then holds the record against the promises.
It demands one order of all calls that fits every version, token and real time, one ending for each job, and accounts that add up.

Each process has a network namespace of its own, so any direction of any link can be cut. The faults overlap, and include kills, pauses, partitions, old, empty and damaged disks, wrong clocks, and lying leaders and gateways.
A power cut keeps only what had reached a witness's disk image. Members change and certificates expire meanwhile. Each run has 80 s of faults, at a few hundred calls a second.

To test the checker, a true record was falsified in 75 ways, one at a time. The intended rule caught each of them.

## The result

There were 38 runs of 1,171,793 calls and 2,337 faults in all. Eight of them, with 250,463 calls and 453 faults, were on the last code that was checked, "Give only current figures, with a plot beside the peers".
Two earlier runs failed on the first finding below. **One of the last eight failed too.** Its faults should have been hidden, and one shard left a client without an answer for up to 5.7 s, where 3 s are allowed.
The machine's load average was near 190, and three earlier runs of that kind had held. The cause is not known.

**The last round ran out of time.** Five kinds of run were not repeated, and only 101 of the 148 reproductions of earlier bugs were. Of those, 91 were right and seven could not set themselves up. These three failed, and none was run again:

| reproduction | what happened |
|---|---|
| `near-witnesses-lost` | 842 of 48,000 calls failed, and no lock was lost. It had passed earlier that day, and we did not separate the machine's load from the later changes. |
| `agent-jams-on-open-files` | 146 jobs ended in 60 s, where 300 must, and a holder lost its lock. So growing pauses have not cured it on a starved machine. |
| `emptied-shard-stays-full` | Deleted names are freed only after the retention, as the manual says. The reproduction does not wait for that. |

Loaded clusters of two shards were upgraded from 0.1.0, 0.2.0 and 0.3.0, after a kill in the middle of transfers. Their data opened, as did whatever backups, archives, proofs and exhibits each release makes.
The programs of 0.3.0's README and tutorial built and ran. The last round repeated this for 0.2.0 and 0.3.0, and was stopped in the middle of 0.1.0's.

## What it found

| finding | how | now |
|---|---|---|
| A renewal with fewer prefixes cost a client all its locks at the old expiry, if one request outside them was still open. | 32 calls were denied 5.7 s after a renewal. An earlier run's denials had been put down to a busy machine. | It is mended for a renewal that comes a lease and 3 s before the expiry. A later run met the rest, which is `late-narrowing-costs-locks`, and the checker now lists that case apart. |
| Python callers that a full agent refused starved their own process, since each tried again every 100 ms. | A reproduction had failed in three of eight runs, and passed when it was repeated. Printing its progress showed 2 or 3 jobs a second until the refused callers gave up. | The pauses now grow. In a trial of that, 644 jobs ended in 13 s, against 172 in 61 s. |
| A leader that reads more slowly than a gateway sends lets direct reads pass carried writes, with no delay record. | In the simulator 23 of 40 writes were passed by a read that was made 30 ms later. With ten times the bandwidth none was. | It is open, as `slow-reading-hides-overtaking`. |

We first took the third for a breach of P8, because reads were answered before the writer heard of its ticket. The witnesses' own state showed that each write that they had received in time was in the log by then.

[A cold start of 160 clients on 8 shards](thin-shards.md) had once failed 685 calls. In one run each on a busy machine, none failed with 32 or 12 cores, and 63 lost their grants with 6.
That fits the known issue about crowds on too few cores.

## A second reading of the checker

The checker and its recorder had been corrected after false alarms, and nobody else had read those changes.

| correction | could it hide a fault? |
|---|---|
| A first run of `Update` that did not count is set aside. | No, but later runs were dated too loosely as well. They now count as certified when they begin. |
| The last reading must follow every write. | No. It is stricter than before. |
| A `List` may give up after 30 s. | Yes, since no outage was demanded. Now faults must have lasted, and the client's later lists must have failed too. |
| A used id may give `ErrLapsed` after the retention is raised. | Yes. It excused a bug that was mended later, so it is gone. |
| `TryAcquire` may be busy just after a commit across shards. | No. The manual says so, and another rule finds a lock that is left behind. |
| The recorder asks for `NextVersion` only under an exclusive lock, and `Update` may run 11 times. | No. The first was a misuse, and the second is documented. |

No run failed the tightened rules.

## What these runs did not test

They ran on one busy machine, so they judge no gap under 3 s and no latency. They did not time the evidence of each lie, check a claim's late replies, or bound a node's memory.
Altered clients, the agent and the wrappers were tested only by the reproductions of earlier bugs.
