# Room for the next checkpoint

## The problem

A node drops log only after a checkpoint. Three independent tests found three ways for the log, or the checkpoint itself, to take the room that this needs:
[dead readers](bugs/dead-readers-fill-every-disk.md), [slow disks](bugs/slow-disks-let-the-log-outrun-checkpoints.md) and [a waiting change](bugs/waiting-newcomers-fill-their-disks.md).
All witnesses write the same log, so all died together, and again at each start. The limit on records assumed two checkpoints and a log of one and a half. Nothing enforced the log's part, and sessions were left out.
The simulator could not see it, because its gauge was a stub and "no space" was an excused failure.

## The rule

`replica/room.go` serves witnesses and learners. The log's room is the shard's part of the disk, less the last checkpoint and the most that the next can take.

1. Once the log has half of that room, a checkpoint begins, whatever the rota, a burst or the node's role says.
2. From then on the rest of the room is given out in step with the checkpoint: an eighth at once, and five eighths as it is written. A batch that is ahead of that waits.
3. A witness that keeps the leader's next batch waiting does not count that time against the leader.
4. The disk's size caps the allowance at half of the limit on records, since checkpoints hold unread replies.
5. A checkpoint that still does not fit is refused by the store, and the node goes on.

On a disk that is sized as advised, a checkpoint is due long before the first step, so none of this acts. The main job pays one measurement of the room in each turn of the core.

## What else was tried

| option | result |
|---|---|
| Hold all batches from when the room is gone until the checkpoint is written | Writes paused for up to 3.9 s on disks that take 20 ms for each wait, and three epochs ended. |
| Pace by the bytes handed to the disk | The log moved in jumps of one write, 3 MiB, which is 0.75 s at 4 MiB a second. The progress within a write is now estimated from the rate so far. |
| End the pace once the last chunk is encoded | The simulator's disks filled during that last write and the commit. The pace now lifts only while the checkpoint waits to be certified, which may take a later batch. |
| Count the log by its batches | The store adds padding and slots, 44% with the simulator's small segments. It now says what the log takes. |
| Divide a node's disk by its shards' data alone | On paper, an almost empty shard with a busy log would never have room. What the data leaves of the limit now counts for all shards alike. |
| Cap the allowance by the free room | Written, and taken back. The least allowance counts for the whole shard, even while its witness is down. So a stray file on one disk would have cost all clients their sessions. |

While batches wait for it, a checkpoint also waits for the disk after each 2 MiB, and not after each 256 KiB. Where the waits are what is slow, that makes it eight times as fast.

## What is left

- A disk that 0.6.0 left with too much log has no room for a checkpoint, and nothing on it may go before one is durable. The node now starts and serves from what is free, and recovers by itself once the volume grows.
  Deleting the old checkpoint first was dropped on paper: all witnesses would be in that state together, and one power cut would then lose everything.
- On a volume that is mostly other programs', unread replies can be more than the room that is kept for them. The checkpoint is then refused until they have gone.
