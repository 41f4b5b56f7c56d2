# Undo and snapshots

## The problem

A node finds a lie only by applying the batch, and a new epoch may exclude batches that it has applied. Either way it
must get back to an earlier state, and a failover has 500 ms. It must also save 1 GB of state without stopping requests,
in 2 GiB of memory.

## Going back

| option | cost | |
|---|---|---|
| Reload the checkpoint and replay | 14 s for 3 million records on a busy machine; one lie would stop all five witnesses at once | rejected |
| Apply only certified batches | a witness could not check a batch before it countersigns | impossible |
| **A journal for each batch** | a copy of 152 bytes for each step | chosen |

Queues are linked lists whose removed nodes keep their links, so putting one back takes constant time. A journal is
dropped once a later batch carries its certificate. That makes the log itself say what is certified, also to a node that
replays it after a restart, and a rule caps the distance at 1,024 batches, so a coordinator cannot make journals pile up.

A witness replays only after f+1 echoes. Replaying at once would hide the echo's hop, but the ledger would then run ahead
of the log in every round, not only after a lie. The hop is hidden behind the check of the frames' signatures instead.

## Saving

| option | why not |
|---|---|
| Pause and copy | hundreds of milliseconds |
| Copy pages on write | uneven keys still touch nearly every page within a second, which doubles the memory |
| An LSM tree | measured, and lost: see `storage.md` |
| **Walk the table, and save a record first if it is about to change** | chosen |

Sessions and queues are small and are encoded at the start. The snapshot begins at the tip, which is not yet certified,
and is committed only once it is.

`replay-cost.md` says how the records that were saved early are kept from filling the memory.

## What went wrong

- Freeing lapsed records was skipped during a snapshot. Under heavy load snapshots run most of the time, so `Once` ids
  would have piled up. A record is now saved and then freed.
- The sweep looked at one slot for every four steps, while a new name takes two steps. It could never keep up.
- Records went to lanes by a hash that differs in each process. Results were equal, but snapshots came out in another
  order, and the simulator's runs stopped repeating.
