# Figures that were not taken again

These stood in the manual until 0.6.0. They come from [builds just after 0.4.0](round-figures.md), on one machine of 32 cores unless a section says otherwise.

## Peaks, hot records, crowds and shards

Each row is one short run, after a warm-up of a second or two. The `update` loads read with `Get` and write with [early commits](../docs/client.md#hot-records), which have [more runs](early-commits.md), some of them worse.

| load | result | target |
|---|---|---|
| `update-hot-record`, with witnesses 0, 2 and 10 ms away, for 3 s on a million records, with `--processes 1` | 616, 587 and 548 hand-offs a second | 450: met |
| `update-harborline-10ms`, 5 s of its burst | p99.9 of 125 ms, and 250 in an earlier run | 150 ms: met once |
| `update-skew-2ms`: Zipf 0.8, for 4 s | p99 of 77 ms, and 28 in an earlier run | 40 ms: met once |
| 250 clients in 4 processes at 120,000, for 3 s on a million records | p99 of 77 ms | 40 ms: missed |
| 2,000 clients likewise, at 20,000 | p99 of 54 ms | 30 ms: missed |
| `gateways-2000` in 4 processes, in three whole runs of 0.5.0 | 79,000 of 80,000, with a p99 of 303 to 344 ms | 60 ms: missed |
| a lone transfer in 1, 2 and 4 shards, by `go test ./e2e -run NONE -bench TransferAcrossShards` | 5.2, 5.7 and 6.7 ms | 1.3 times the first: met |
| `--shards 16` flat out, for 3 s on 300,000 even keys, on a busy host | 163,000 grants a second | |

[journal/change-feed.md](change-feed.md#figures) has what a reader of changes costs.

## Other loads

Each row is one run of a file in `workloads/`, cut to phases of 3 s and at most a million records. Such short phases flatter a load whose hottest records fall behind.

| load | grants a second offered | p99 at that rate, ms | thousands a second, flat out |
|---|---|---|---|
| `only-reads` | | | 680 |
| `only-writes` | 120,000 | 22 | 238 |
| `warm-records`: 20,000 that are all read and written | 120,000 | 28 | 261 |
| `many-records`: 16 or 32 in a job | 120,000 | 14 | 357 |
| `netting`: 200 or 250 in a job | 120,000 | 19 | 281 |
| `small-values`: 8 bytes | 120,000 | 16 | 543 |
| `uneven-values`: up to 16 KiB | 60,000 | 15 | 392 |
| `large-values`: 64 KiB, on 2,000 records for 2 s | 2,000 | 26 | 7 |
| `many-clients`: 1,000 | 50,000 | 168 | 188 |
| `witnesses-20ms` | 60,000 | 121 | 246 |
| `apply-heavy-skew`: Zipf 0.99, by `Get` and `Apply` | 400,000 | 12 | |
| `heavy-skew`: the same under held locks | 20,000 | falls behind | |
| `apply-fee`: every transfer credits one account | 120,000 | 9 | 649 |

## The agent and the commands

`go test ./internal/tools/agent -run NONE -bench Grant` gave these, in one run of an earlier build.

| way in | one caller's median to the grant, ms | grants a second for 512 callers |
|---|---|---|
| Go | 2.1 | 56,000 |
| gRPC on one connection | 2.7 | 4,200 |
| gRPC on 32 connections | 2.7 | 15,000 |
| JSON | 2.8 | 19,000 |

`get`, `put` and `add` take about 50 ms each. With a million short records in a cluster from `up`, one run of each other command took this long in an earlier build:

| `import` | `list` | `changes` | `export` | `backup` | `restore` | `history` | `audit` | `verify` of the archive |
|---|---|---|---|---|---|---|---|---|
| 5.4 s | 1.3 s | 0.5 s | 3.3 s | 2.0 s | 3.3 s | 1.8 s | 3.4 s | 3.0 s |

## Separate machines

These are from virtual machines with 8 cores, or 4 for the witnesses of eight shards. Traffic passes through tunnels that take 2 ms a round trip, and the hosts took up to 3.7 cores from single machines.
So the latencies are rough. Ranges cover [all whole runs](crowds-on-separate-machines.md) of the main job, and the other latencies are those of the median machine of the load.

| | lockledger | the floor | target |
|---|---|---|---|
| p99 at 120,000 grants a second | 38 to 131 ms | 24 to 68 ms | 1.3 times the floor |
| served in the burst of 400,000 | 290,000 to 387,000 | all | all |
| bytes that the leader sends for each grant | 380 to 530 | | 550 |
| eight shards, with even keys | 1.9 million a second, p99 of 230 and 364 ms | | 2 million at 150 ms |
| 25,000 clients through [gateways](../docs/gateways.md#when-to-use-them) | at most 80,000 a second | | 120,000 at 75 ms |
| 2,000 clients through gateways | at most 211,000 a second | | 400,000 at 150 ms |
| 100,000 clients through gateways | 39,000 a second, p99 of 225 ms to the grant | | 40,000 at 100 ms |

**Only the target for bytes is met.** The rows with gateways are from before every frame was signed, which [costs more](cost-of-fixes.md#signing-every-frame-behind-gateways).

