# Checkpoints beside the log: two levers that lost

Once [a write took one sync](one-sync.md), checkpoints were the disk's last suspect. An earlier trial without any on the witnesses had taken the round from 3.4 to 3.1 ms, and left the p99 as it was.
Its profile showed that over half of a checkpoint's processor time was first touches of page cache. Both trials below ran on a busy virtual machine with ext4. Nothing was changed.

## Smaller or larger steps

The commit "Time the log's sync beside checkpoints of several step sizes" has five logs write 16 KiB together, beside two new checkpoints at 128 MiB a second each.
The figure is the time until the third write has ended, in µs, for two runs in which the ways took turns.

| a checkpoint's step | p50 | p99 |
|---|---|---|
| no checkpoint | 430, 453 | 1,040, 1,341 |
| 64 KiB | 499, 521 | 1,433, 1,247 |
| **256 KiB, as it was** | 497, 510 | 1,473, 1,401 |
| 256 KiB with `O_DIRECT` | 473, 527 | 1,271, 1,532 |
| 1 MiB | 458, 484 | 1,576, 1,856 |
| 4 MiB | 468, 485 | 2,884, 3,227 |

Two checkpoints cost a sync about 60 µs at the median. No other step wins that back without a longer tail.

## Keeping checkpoints out of the page cache

The commit "Time checkpoints that bypass or leave the page cache" writes 512 MiB. These are milliseconds of processor time, in three runs.

| | a new file | written over | read afterwards |
|---|---|---|---|
| **through the cache, as it was** | 391, 440, 1,872 | 195, 190, 159 | 31, 33, 25 |
| dropped from the cache after each step | 465, 420, 398 | 237, 246, 270 | 1,409, 1,363, 1,486 |
| `O_DIRECT` | 271, 171, 219 | 212, 147, 157 | 1,287, 1,425, 1,090 |

First touches are dear only now and then, as in the run of 1,872 ms, probably when the host has taken those pages back. They are paid for a node's first two checkpoints, since later ones
are written over those, and on a thread that no round waits for. Either cure would add about 2 s to the reading of 830 MB, at each start after a kill and for each refill. Those do make users wait.
