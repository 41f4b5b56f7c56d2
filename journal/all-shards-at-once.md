# Asking all shards at once

**Problem.** A transfer locked its k shards one after another, committed at its home, and then waited for its pins: k + 2 rounds, against two within a shard.
With eight shards on separate machines its median was 100 ms ([scaling out](scaling-out.md)). The target was 1.3 times the time within a shard, for two or four shards.

## Options

| option | rounds | |
|---|---|---|
| Let a site vote for all its shards in one round. | | A vote for one shard would rest on another's uncertified batch. Not built. |
| Queue in all shards at once. | 2 | Two transfers can each be first in one shard. The [model](models-of-early-commits.md) deadlocks. |
| Try all shards, and start again if one is busy. | 2 | A waiter has no place, and can starve. Not built. |
| **Queue at the home and try the others. If anything waits, go on in order under the same home.** | 2 | A request that meets a busy record takes no more rounds than before. |

The caller hears at the home's commit, since a pin keeps its lock until it is written. The price is that another client's `TryAcquire` can be busy for one more round, and that `Proof` must wait.

## What each step gains

One worker's transfers, back to back, on four shards. Each figure is a multiple of the median within one shard in the same run. The processes shared 32 cores with two to five times as many busy threads.

| | simulated: 2 shards | 4 shards | real processes: 2 shards | 4 shards |
|---|---|---|---|---|
| in order | 2.00 | | 2.07, 2.27, 2.05 | 3.51, 3.86, 3.48 |
| "Ask all shards at once, and answer at the home's commit" | 1.04 | 1.09 | 1.39, 1.41, 1.40 | 1.81, 1.93, 1.78 |
| "Let a pin's write wait a moment for the caller's next request" | 1.06 | 1.08 | 1.11, 1.08 | 1.35, 1.37 |
| the same, later, in turns with the last three below | | | 1.18, 1.17, 1.13 | 1.49, 1.42, 1.31 |
| with [fuller batches and fewer threads](thin-shards.md) | | | 1.12, 1.23, 1.28, 1.16, 1.22 | 1.50, 1.69, 1.52, 1.29, 1.54 |

**Two shards meet the target. Four meet it only in the simulator.** A grant waits for the slowest of four rounds, and here those shared their cores and one disk.
In the third row the grant took 1.7 times as long as within a shard, and the commit no longer. The multiple tends to fall when the machine is quieter, but we have no run on a quiet one.

The simulator did not show the second row's loss. We found it by timing the grant alone, and then pausing 15 ms between transfers, which gave 1.11 and 1.40.
Each pin's write had a batch to itself, and the next try stood behind that batch.

A hot record gains little, since its waiters go in order. Simulated hand-offs a second stayed at 180 for a hot home, and rose from 179 to 193 for a hot pin.

## What the model did not have

- **A request gets its number only when it is framed,** and another if it is refused for lack of room or its session starts again. So the tries leave once the home is framed, and are given back if it is sent again.
  A pin that named the old number would be aborted while its transfer commits.
- **A dead home would keep healthy records locked,** which it never did in order. So an overdue answer counts as a wait.
- **Two `TryAcquire` calls could each take one shard, and both be busy.** Programs elect a leader with that call, so it still goes in order.
  So does `Get`, whose request for up to 4,096 records has no form that only tries.
- **`Close` could end the home's session before the pins were written.** The home then never forgot its commit, and the witnesses had to finish it. The session now waits.
- A random run found that an `Acquire` which was cancelled just as its try was refused ended with `ErrBusy`.

## A bar of fixed size

A pin can now be orphaned before its home's request exists, and the home must then never commit with it. The model keeps a flag for each pin, but a worker can orphan any number.

| option | what is wrong with it |
|---|---|
| A list of pins, charged to the key | A full list must leave orphans unanswered, so a dead worker's locks stay for minutes. |
| No answer until the request is made | A dead worker never makes it. |
| Drop the home's session | Its other calls lose their places. |
| Refuse every request up to the highest number named | It spoils transfers with other shards, and each second attempt. |
| **For each shard, the newest aborted pin of one session** | It also bars that session's earlier pins, which the same expiry has ended. |

An open request remembers one pin exactly, and is barred from all by a second. So a worker that loses two shards for a whole lease, in the one round in which its tries are out, gets `ErrLost` from its commit.
That made three tests too weak without failing any, since each had only one stranger's orphan. A mutant that was no longer caught showed it.

## Waiting for a dead shard

We hoped that this would let a waiter free its healthy records and keep its place in a dead shard's queue. It does not. The pin names its home's request, so a new home needs a new operation in the ledger and the change feed.
And if the healthy record is busy when the pin is granted, the waiter must give the pin up or risk a deadlock. Both [known issues](../README.md#known-issues) stay open.
