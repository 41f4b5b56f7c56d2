# Four limits that were moved late

Each was found by measuring, after the speed work of [round.md](round.md).

## The first appeal: within 800 ms (5727d32)

A client waited eight usual rounds before it appealed, up to a quarter of its lease. So a leader could slow a session's rounds and then
ignore it for longer. In the simulator, in an idle shard, the finding took 2.22 s against a limit of 2; it now takes 1.92 s.

The other cure was to cut the witnesses' grace in an idle shard from 1 s to 600 ms. We did not build it: it would not help a long lease, and it
brings a slow, honest leader nearer to a finding. We had wrongly thought that a later appeal cost only the client's time. The cap may bring back
the storm of appeals among 16,000 clients once a round passes 800 ms; that workload was not run again.

## A standby asks ahead (afc16a7)

Flat out on separate machines, a failover took 1.8 and 2.0 s, because the standby asked for more log only after replaying the last reply. Replies
of 2 MiB in place of 512 KiB gave 0.67 s twice, but one of those runs had an unexplained gap of 3 s ([scaling-out.md](scaling-out.md)). The standby now asks
first and replays meanwhile. Witnesses [followed later](catching-up.md). **The gain is unmeasured.** On one machine, afterwards, a failover
at 400,000 grants a second took 92 ms twice, but there is no figure from before.

## Refilling at 10,000 batches behind, not 100,000

Two witnesses on disks 80 to 90 s old took over a minute to replay their way back, while empty ones took seconds. They now rejoin in 5 to 7 s. We had
sized the limit when batches were fewer. Counting bytes would fit an idle shard better, where 10,000 batches are eight quiet minutes; [that came later](catching-up.md#log-or-checkpoint).

## Room for garbage grows with the links (ea02937)

With 16,000 connections each collection held up the leader for about 100 ms. One run each, at 10,000 grants a second:

| | length | a transfer's p99 | the leader's peak memory |
|---|---|---|---|
| 25% of the heap | 6 s | 74 ms | 3.1 GiB |
| 25% more for each 6,000 goroutines | 25 s | 7 ms | 5.9 GiB |

The pauses are rarer, not shorter. We thought that ending a link's writer while it has nothing to send would halve the stacks to scan. We built that (5e78fd5), and
took it out. One run each on five cores, with 16,000 clients, a million records, three witnesses and 1,500 grants a second:

| the leader | stacks scanned | a collection under load | time between them | peak memory | a transfer's p99 |
|---|---|---|---|---|---|
| writers wait | 44 MB | 778 ms | 41 s | 2.5 GiB | 145 ms |
| writers end | 38 MB | 688 and 636 ms | 28 and 22 s | 2.0 GiB | 145 ms |

A waiting writer has a shallow stack. The memory fell mostly because fewer goroutines earn less room, which changing the constant would do as well.
