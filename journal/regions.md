# Losing a region

## The problem

The manual spoke of sites, and a bank plans by regions. Nobody had run the cluster at such distances, or said what a lost majority costs. And after a restore, each of up to 25,000 clients needed a command of its own.

## What was decided

| question | chosen | rejected |
|---|---|---|
| Where do witnesses go? | 2, 2 and 1 in three regions. | Two regions and a command that promotes the survivor. The other may only be cut off, and would go on granting. |
| Whom does `enrol --all` enrol? | The keys in the notes of the present cluster and of the one that it replaced, unless revoked, expired or retired. | Every key that was ever noted. That brings back clients which an earlier restore had left behind. |
| Where do the certificates go? | In a directory named by each key, which every host can print for itself. | The clients' names, which need not be there, unique or fit for a path. |

`enrol --all` took 1493 ms for 200 clients on a busy machine, nearly all of it syncs. It hands nothing to the shards, since no certificate is narrower than the last.

## The scenario

`lose-region` gives each link a proxy with the round trip between two of four cities, 8 to 14 ms. Those are round figures for the routes, and were not measured by us. The lost region's nodes are paused, since silence is harder to notice than a closed link.
Nodes, proxies and 3,000 grants a second shared four cores of a busy machine.

| phase | longest gap | target | failed calls, lost locks, displaced waiters |
|---|---|---|---|
| three regions | 32 ms | | none |
| the leader and two witnesses go silent | 195 ms | 500 ms | none |
| two witnesses in a fourth region replace them | 90 ms | 500 ms | none |
| the lost region returns | 20 ms | 500 ms | none |
| two more of the old witnesses are killed | 8 ms | 50 ms | none |

The replacement took 8.6 s on a nearly empty shard. Each step waited 2 s at a time for the silent nodes to answer a survey, while service went on.

The scenario has no worker in the lost region, no loss of packets and no limit on bandwidth. `kill-agent` and the doomed clients cover dead holders.
