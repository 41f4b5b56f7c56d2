# How a node crosses to the next cluster file

**The problem.** [The rules](../models/members/rules.md) for changing witnesses were checked, but every core assumed one file for its whole life. Peers were positions in that file,
and a dozen parts of a witness were sized by it. A change may stop grants for 500 ms at most, and loading 3 million records from the disk takes seconds.

## Where the change goes

| design | what it costs | verdict |
|---|---|---|
| Restart the shard under the new file. | It reads the checkpoint and replays the log, on every node at once. | Too slow. |
| Let every part of a core take a new file. | Each part needs a second way to start, and each running job may finish into other positions. Every later field is a chance to forget one. | Not built. |
| **Build a new core on the same replica.** | The old core's jobs must end first. | Chosen. |

Package `members` is a core that runs another. It counts the jobs beside the core, and swaps only when there are none, so no lock guards the file.
A witness always passes through a learner on its way, even if it has the stop. So a newcomer, a member that lacks the stop, an old disk and a removed site all take one path.

Links belong to keys, and follow them to their new numbers. Closing them would have been simpler, but it puts a handshake for every client into the gap.

## What it takes

These drills ran twice each, at 120,000 grants a second with 3 million records, on 32 cores that other work kept at a load of 47 to 85 for the first runs, and 108 to 185 for the second.
The host carried 103,000 to 116,000 a second during the changes. Three more runs on it did not finish within two minutes, and gave no figures.

| change | from handing in until every node has saved the file | longest gap | failed calls, lost locks |
|---|---|---|---|
| replace a dead witness, one of five | 13 s; 14 s | 86 ms; 99 ms | none |
| grow from five to seven, with one newcomer killed and one paused | 11 s; 30 s | 55 ms; 145 ms | none |

The second runs each missed one of the drill's other targets: a gap of 70 ms against 50 when the old site came back, and 30 s against 20 for growing.
In the first replacement, the witnesses promised the stop's epoch at 0 ms and had its certificate at 34. They promised the new set's first epoch at 60, and the leader opened it at 64.

## Choices that the model left open

**Witnesses send one another their countersignatures of the stop.** Through the leader, a cheat could keep the certificate and cost an epoch, during which no respites are given.

**A stop holds only view changes.** Otherwise a cheat could make a hand-over as large as a batch, which every client would have to fetch for ever.

**Witnesses can make the stop themselves.** The first version needed a coordinator of the old file, so a provider that had vanished or refused could block its own replacement.
Letting the order's new coordinator make the stop would have meant a witness whose list of coordinators grows in mid-epoch. But a stop has no content to choose.
So one witness proposes it, each derives the header from its own replay, and nobody signs that header. This needs no new argument for safety, since the epoch rules already let the proposer lie.
It is used only when no coordinator answers or two epochs have failed, because an epoch with no leader serves nobody if its view changes turn out to differ.

**Caught up is measured in time.** A count of batches fails in a restored cluster, where batch 1 holds every record and an empty newcomer is only a few batches behind.

**Digests break a tie between two orders of one version.** A copy of the owner's directory can sign such a pair. When each witness kept the first that it saw, neither took effect in 5 of 12 seeds.

**A moved witness does not count towards the majority.** Nobody has tried its new address before the crossing, and a typing error must not end the cluster. So one order moves only a minority.

**Only the last hand-over keeps its file.** Each file includes all before it, so the first version's chain grew by the square of its length.
At the limit of 500 changes that is about 160 MB for each shard, by an estimate of 1.3 KB a file. An older file is now written out again when somebody asks.

**A shard that lags still checks the first shard's outcomes.** Its newcomers begin to copy only once the first shard has decided, which takes seconds.
A dead worker's transfer would hold its records for all that time. So a core checks outcomes by the decided order, and all else by its own file.

## What went wrong

The simulator's runs with changes hand in about nine orders each, of which about four take effect. Their first 150 seeds found two faults in the new code:

- A retired witness could have batches queued for the disk and no write running. The learner took them for saved, and the next witness's first write did not follow the log.
- A second order renumbered the first one's newcomers while a reply to one of them was being read. Numbers now stay for as long as a core runs.

Later seeds, mixed with gateways and several shards, found three more:

- When no witness stayed, the evidence left with the old ones. A removed witness now offers its pieces to the new set.
- A node asked for a checkpoint just before a change, and got one from after it. It took that for a damaged disk and stopped. It now drops the copy and waits to be told.
- A shard skipped two files that each moved one of three witnesses. Together they moved a majority, so it never stopped. Only the order's own moves count now.

One fault was found only by reading. A stop ran the jobs that an earlier batch had put off, so an honest leader's stop could list grants, and the witnesses would refuse it as loaded.
That takes over 8,192 jobs behind one release, which no random run has.

A trial on real processes found that a coordinator never came back if it was down while all its witnesses were replaced. No witness dials a coordinator, and the simulator had hidden that by leaving removed sites running.
It now asks the other coordinators, and a node's shards show one another the newest file that any has reached.

Another found that an order which kept only a shard's spare coordinator waited for ever, since a spare does not follow the log and so was never ready. If the first shard had handed over, it could not be withdrawn either.
A coordinator now follows while an order keeps it and removes another. Counting a spare as ready would have stopped the shard until it had a copy, and calling the spares for every order would copy each shard to all of them for a new tolerance.
For the same reason a spare never saw its new set certify a batch, and kept the old file beside its key until a restart. It now asks the witnesses.
The stuck change also showed that `status` judged every shard by the newest file, and so called a serving shard down until it had handed over too. It now uses each shard's own file, as `locks` and the dashboard do.

## Left as it is

- A member that restarts between the stop and its crossing has lost its boot nonce, and recovers as after a reboot. If that leaves no majority in good standing, all of the new set must be up.
- A witness reads its stored evidence again as it crosses, so a full store of evidence lengthens the gap. That was not measured.
- A node that was down until all the peers that it knows had been replaced cannot be told. It needs a copy of the present file.
