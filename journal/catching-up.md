# How a witness catches up

## Problem

On separate machines at 115,000 grants a second, a restarted witness took 8 s to make up for 4 s away. When two others failed
meanwhile, grants waited about 2 s for it ([final-check.md](final-check.md), finding 2). It asked for 512 KiB of log, replayed that,
and only then asked again.

## Where the time went

`scripts/lag` in 9867355 kills one witness of a loaded local cluster, starts it again, and times it from its first answer until it is within 50 batches.
Its links to its peers pass through `netfault`. It had two cores, and everything else shared three, on a machine that other programs kept fully busy.

With a round trip of 3 ms, a profile showed its core replaying for 53% of the time and idle for 41%. Parsing and queueing for the disk took 2%.
Two suspects were innocent: syncs run beside the replay, and a batch that a peer has checked needs no signature checked again.

## Options

Three witnesses, 25,000 grants a second with half of the jobs transfers, 10 s away. The median and range of three runs, taken in turn:

| | round trip | seconds to catch up | grants replayed a second |
|---|---|---|---|
| ask after the replay (9ca8c23) | 3 ms | 1.52 (1.43 to 1.68) | 198,000 |
| ask before it (74a31e4) | | 1.10 (0.97 to 1.13) | 264,000 |
| and let replies grow (7c8b15b) | | **0.90** (0.78 to 0.94) | 316,000 |
| ask after the replay | 20 ms | 3.56 (3.47 to 3.84) | 99,000 |
| ask before it | | 2.29 (2.23 to 2.52) | 139,000 |
| and let replies grow | | **1.11** (0.92 to 1.16) | 262,000 |

We had expected asking ahead to be enough. But one request in flight still means one reply a round trip, and 512 KiB replay in about 10 ms.
So a reply now doubles, up to 4 MiB, each time that the node had to wait for it. Standbys do the same.

- A fixed 4 MiB would never arrive in time on a slow link, and would make every turn long. Replies grow only while they come within 83 ms,
  a third of the time-out, and a time-out puts them back. So a witness further away than that gains only from asking ahead.
- Several requests in flight were not built. A node cannot tell at which batch the next reply will start.
- The disk still sets the pace. A witness asks for nothing while 16 MiB wait for it, so at most two replies come on top.

What counts under load is the surplus over the load. At 115,000 grants a second these rates would raise it from 83,000 to 201,000 at 3 ms, and from
less than nothing to 147,000 at 20 ms. That is arithmetic. The later runs on separate machines are in [spares.md](spares.md#a-witness-is-away-for-4-s).

With five witnesses, 15,000 grants a second, 3 ms, 12 s away, and two others killed as it returned, the worst second's p99 fell from
868, 893 and 958 ms to 549, 729 and 680 ms. **That wait cannot go.** The core is now busy for about 90% of the catching up, so the rest is
the lock rules and their hashes. A witness that is needed must first replay all that it missed.

The round is no worse off. At 15,000 grants a second on five cores, `refill` with 500,000 records left gaps of 18, 21 and 44 ms before, and
18, 22 and 16 ms after. `rolling-restart` left 29, 33 and 162 ms before, and 32, 42 and 26 ms after.

## Log or checkpoint

The limit was 10,000 batches, which is 14 s of a busy shard and eight minutes of an idle one, whatever the checkpoint's size. It is now
128 MiB of log, or half the node's own checkpoint if that is more. The log is estimated from the batches in each reply, which needs no new field. A few
large batches among many small ones can so cause a needless refill.

The half is a judgement, and was not tuned. The rates above imply roughly 60 MB of log a second, and a checkpoint is copied at up to 192 MiB. The floor
is there because a refill discards the witness's older log, which audits read. With a low one, a rolling restart would discard every copy.

That half is also how often a source writes a checkpoint, which we overlooked. On a link of 77 MB/s the [final check](final-check.md) saw an empty witness copy
three in turn, each out of date when it arrived. So after a refill a node now replays until it has caught up once, unless the log is gone.

## What an operator sees

A witness that was only killed is in good standing at once, however far behind. `/readyz` and `--safe-to-stop` already allowed for lag, but `status` and
the dashboard called it `good` and counted it. Over 200 batches behind, they now say `catching up`. The standing itself is unchanged, since the
witness's seal is good and an epoch may need it.

## What the simulator missed

- One reply held a whole simulated log, so no random run asked ahead for more than its newest batches. Two runs in three now have replies of 2 or 8 KiB.
- It swapped a damaged disk for an empty one. It now runs `store.SetAsideIn`, and after a third of the damage cuts the power in the middle of that.

| planted in setting aside | caught by |
|---|---|
| a checkpoint stays | seed 14: the disk is still damaged |
| the newest file goes first | `TestDamagedDiskComesBackEmptyOrWhole`: an older log opens as sound |
| the directory is not synced | the same, but only once it tried each cut ten times |
| intact evidence goes too | the same test |

No random run of 600 caught the last three. An older log is one of the f damaged disks that those runs allow.
