# The figures of format 1

This was the manual's page on speed at 5eb5092. Its soak, its other workloads and its runs of 1 to 8 shards have not been repeated with format 2.

Every figure is with signatures checked, disks synced and every answer checked. A **grant** is one record locked, verified
and later released in a separate call. Latency runs from when a job was due. [bench.md](../docs/bench.md) describes the workloads,
and [journal/round.md](round.md) what limits each figure.

## One machine

Five witnesses, two coordinators and the load share one 32-core AMD EPYC virtual machine and its one disk.

```sh
lockledger bench --workload workloads/harborline.json
```

That is 3 million records and 25,000 workers on 16 clients, with one job in ten a transfer. Two machines of this kind
differed, so both are given, with each run. Figures in this section are of commit 9d1b3a4 unless another is named.

| harborline | first machine | second machine | target |
|---|---|---|---|
| at 120,000 grants/s: p99 to an acknowledged transfer | 8.8, 9.2, 29 ms | 20, 21, 22, 24 ms | 10 ms |
| p99 to a read's grant | 4.8, 4.9, 14 ms | 11, 12, 12, 13 ms | 5 ms |
| p99 to a transfer's grant | 4.9, 5.1, 14 ms | 11, 12, 13, 14 ms | 5 ms |
| in the burst of 400,000: grants/s achieved | 400,000 in each | 332,000 to 381,000 | 400,000 |
| p99 to an acknowledged transfer | 29, 30, 36 ms | 1.7, 1.9, 2.4, 2.9 s | 40 ms |
| p99 to a read's grant | 15, 17, 19 ms | 0.5, 0.8, 1.2, 2.4 s | 20 ms |
| p99 to a transfer's grant | 16, 17, 19 ms | 1.7, 1.9, 2.4, 2.9 s | 20 ms |

**The first machine is at the targets, with no margin, and the second misses them all.** One thread replays a shard, and on the second
machine it cannot keep up with the burst. Other tenants of the hosts move these figures: on a quieter host the second machine gave 17 to 18 ms, and
0.4 to 1.6 s in the burst. In the burst a grant costs 20 µs of processor time in the load process, 8 in the leader and 5 in each witness. The load process
collects no garbage in so short a phase at 120,000; in [the longer run](#thirty-minutes) it does.

The rest of this section is from the first machine.

**The peak** (`workloads/peak.json`) is 491,000, 499,000 and 540,000 grants a second, against a target of 600,000. With `--shards 2` the cores run out, at
421,000 and 454,000, and a transfer's p99 at 120,000 rises to 22 and 28 ms.

### Other workloads

One run each. The last column has every worker going as fast as it can.

| `workloads/` | grants/s offered | p99 to a read's grant | p99 to an acknowledged transfer | flat out, grants/s |
|---|---|---|---|---|
| `only-reads` | 120,000 | 5 ms | | 570,000 |
| `only-writes` | 120,000 | | 13 ms | 274,000 |
| `once` | 120,000 | 6 ms | 11 ms | all of the burst, at 55 ms |
| `many-records`: 16 to 32 a request | 120,000 | 6 ms | 11 ms | 405,000 |
| `long-holds`: 20 ms | 60,000 | 5 ms | 40 ms | 385,000 |
| `small-values` | 120,000 | 6 ms | 12 ms | 466,000 |
| `large-values`: 64 KiB | 2,000 | 6 ms | 16 ms | 13,700 |
| `witnesses-2ms` | 120,000 | 12 ms | 22 ms | 405,000 |
| `witnesses-20ms` | 60,000 | 40 ms | 97 ms | 249,000 |
| `many-clients`: 1,000 | 50,000 | 35 ms, against a target of 20 | 62 ms | 184,000 |
| `client-per-worker`: 16,000 (7ed33eb) | 10,000 | 5 ms | 8 ms | 43,000 |
| `heavy-skew`: Zipf 0.99 | 20,000 | 40 ms | 66 ms | 21,000 |

- **A hot record** changes hands 360 times a second with 50 waiting writers, and 355 with 5,000 (`hot-record`), against a target of 1,000.
  Beside it, other transfers keep their p99 of 11 to 13 ms at 120,000 grants a second. That rate also bounds `heavy-skew`.
- **Many clients** cost more than many workers. At 50,000 grants a second over 1,000 clients, a grant takes 220 µs in its
  client, 125 in the leader and 29 in each witness.
- **Memory** peaks higher in two workloads: 5.1 GiB in the leader with 16,000 connections, and 2.1 GiB for 1.3 GB of
  large values. A ledger alone takes 1.35 GiB for 3 million records, and 13.3 GiB for 30 million.

### Thirty minutes

`workloads/soak.json` held 120,000 grants a second through checkpoints, log truncation and garbage collection, with every answer right. Each range
is over six spans of five minutes, and the target for the ratios is 3.

| commit | machine | a transfer's p99 | its p99.9, in times that | the same ratio for a read's grant | the largest node |
|---|---|---|---|---|---|
| 6c73db9 | idle | 8.5 to 10.4 ms | 1.8 to 2.6 | 1.9 to 2.4, and once 3.6 | 1,503 to 1,591 MiB |
| 0281eef | 28 cores; tests used the other four and the disk | 19 to 27 ms | 1.7 to 2.7, and once 3.2 | 2.1 to 4.0 | 1,491 to 1,555 MiB |

A witness's disk levelled off at 4.3 GiB after five minutes.

### Faults

`lockledger drill faults --scenario NAME --rate 120000 --seconds 1`, which achieves about 117,000 grants a second on
100,000 records, or 3 million for `refill`. No call failed in any of them.

| scenario | longest gap in grants | target |
|---|---|---|
| `kill-witnesses`, `hang-witnesses`: two of five | 11, 16 ms | 50 ms |
| `kill-coordinator`, and with two witnesses down | 66, 59 ms | 500 ms |
| `hang-coordinator`, and with two witnesses down | 628, 636 ms | 1 s |
| `refill`: an empty witness rejoins in 14 s | 27 ms | 30 s, 50 ms |
| `rolling-restart` | 16 ms | 500 ms |
| `lose-quorum`: from the third witness's start | 1.3 s | |

The drill's recording holds it to 200,000 grants a second, so the burst was tried under `bench`, twice, at an earlier commit. With two witnesses killed and then the leader, at
400,000 a second on 3 million records, grants stopped for 92 ms. The p99 was about 140 ms in that second, and at most 61 in the next five.

Under peak load on 3 million records, a witness that gets SIGTERM takes 5.0 s to write its checkpoint and 2.6 s to start again. One that is
killed replays its log since the last checkpoint, and takes 12 to 15 s to start.

## Beside other systems

`go -C peers run . --records 0 --step-seconds 3` drives each system in turn with the same load and checks, on the first machine
with 3 million records. None of the others signs anything. One run each:

| system | peak grants/s | lockledger's lead | p99 at 1,000 grants/s | p99 at 120,000 |
|---|---|---|---|---|
| lockledger, 5 witnesses | 442,000 | | 4.7 ms | 11 ms |
| Valkey, one node, nothing saved | 136,000 | 3.2 times | 1.2 ms | 24 ms |
| PostgreSQL, 1 + 4, two synchronous | 74,000 | 6.0 times | 3.3 ms | |
| Valkey, 1 + 4, majority synced | 40,000 | 11 times | 14 ms | |
| etcd, 5 members | 11,000 | 39 times | 15 ms | |

![p99 against load](peers-format-1.svg)

The targets of 4 times Valkey and 8 times PostgreSQL are missed. A single Valkey answers sooner until it nears its peak, and
PostgreSQL under light load. The replicated Valkey's latency seems to wait on a timer, and
may not be the best that it can do.

## Separate machines

These are virtual machines, with 8 cores for each coordinator and client machine and 4 for each witness. Their traffic passes through
tunnels that use their cores and add about 2 ms to a round trip. Processors vary, and the host took up to 2 cores from some. Each
run is `bench --part` at commit 775dfa5 unless another is named, and two figures are two runs. The books balanced in all of them.
[journal/scaling-out.md](scaling-out.md) has every run of 775dfa5.

### One shard

Five witnesses, two coordinators and four client machines. Latency is a transfer's, from when it was due to its acknowledgement.

| workload | p50 at 120,000 grants/s | p99 | achieved in the burst of 400,000 | p99 in the burst | busy cores in the burst: leader, witness, client |
|---|---|---|---|---|---|
| `harborline` | 21, 33 ms | 61, 77 ms | 315,000, 318,000 | 9, 11 s | 3.1, 1.8, 2.1 |
| the same, with 2 ms added to every round trip | 38, 39 ms | 62, 68 ms | 304,000, 308,000 | 11, 12 s | 3.1, 1.8, 2.0 |
| `once` | 31 ms | 158 ms | 278,000 | 12 s | 2.8, 1.8, 2.1 |

**One shard does not carry the burst on these machines.** Its leader then sends about 2.2 Gbit/s, with most cores idle.

Power losses while flat out, on machines about twice as fast ([journal/spares.md](spares.md)):

| the three witnesses left | commit | before | longest gap when two witnesses are lost | when the leader follows | after | failed calls |
|---|---|---|---|---|---|---|
| all keep up | 68c8b31 | 602,000, 611,000/s | 0.01, 0.02 s | 0.65, 0.65 s | 438,000, 439,000/s | 0 |
| one is on a slower machine | cf90618 | 552,000, 581,000/s | 7.2, 7.7 s | 0.65, 0.65 s | 249,000, 267,000/s | 4,343, 4,476 `ErrLost` |

**A witness that cannot keep up is no spare.** The shard runs at the pace of its fastest three, and waits for a slower one's replay once it needs it.

### More shards

Each shard adds 3.75 million records placed by hash, 31,250 workers on 20 clients, five witness machines, a coordinator and two
client machines. So 8 shards have the 250,000 workers and 30 million records of `workloads/growth.json`. Rates are over 10 s, flat out.

| shards | cores | grants/s | of linear | for each core, clients included | busy cores: coordinator, witness, client | grants/s with even keys instead |
|---|---|---|---|---|---|---|
| 1 | 44 | 305,000, 309,000 | | 7,000 | 3.1, 1.8, 3.9 | 277,000, 303,000 |
| 2 | 88 | 571,000, 578,000 | 94% | 6,500 | 4.1, 1.9, 3.4 | 600,000, 629,000 |
| 4 | 176 | 1,017,000, 1,025,000 | 83% | 5,800 | 4.5, 1.8, 4.3 | 1,030,000, 1,114,000 |
| 8 | 352 | 1,762,000, 1,836,000 | 73% | 5,100 | 4.3, 1.9, 4.2 | 2,105,000, 2,105,000 |

That is just above the target of 70% of linear. Against the 334,000 of the one shard above, which had more machines, it is 67%.

**`growth.json` misses its 2 million grants a second.** It got 1,892,000 in one run, and 882,000 in another, during which the host
took over a core from one leader. Workers use every shard, so the slowest shard sets the pace.

**The hottest records saturate long before the shards do,** so the rates with skewed keys cannot be kept up for long:

| shards | at 25,000 grants/s a shard: a transfer's p50, p99 | at 75,000: p99 | p99 on the 100 hottest records | p99 with even keys |
|---|---|---|---|---|
| 1 | 25, 61 ms | 48 ms | 58 ms | 52 ms |
| 2 | 43, 73 ms | 120 ms | 113 ms | 152 ms |
| 4 | 71, 94 ms | 274 ms | 4.6 s | 229 ms |
| 8 | 99, 156 ms | 3.4 s | 15 s | 266 ms |

Each of those is the worse of two runs. On an idle cluster a transfer across two shards takes 28 to 32 ms, against 14 ms within
one. A contended pair of records changes hands 66 to 72 times a second, against 163 to 182.

At 8 shards and 600,000 grants a second with even keys, a coordinator's power loss failed no call, and the p99 over those 10 s was 0.66 s.
At 2 shards and 150,000, losing a shard's leader and standby together stopped it for 4.9, 6.2 and 6.2 s (cf90618) while a spare
borrowed its state. In each run 325 to 403 holders lost their locks, and no other call failed.

### Faults

`drill faults --profile --rate 60000` on two machines, and a second checker, recorded 77 million grants from a cluster of one
shard (0281eef), with 6 cores for each witness. Meanwhile nodes lost power and their unsynced writes (all five witnesses at once, 7 times), came back on old and
empty disks, and met kills, pauses, rolling restarts, one-way partitions, delay and packet loss. Two shards, wrong clocks, and slow and full disks last ran at 1bd06ef.
No safety promise was broken, and no honest coordinator got a proof or a finding. Wrong clocks and slow disks cost no epoch, and left no gap over 0.21 s.

| at 115,000 grants a second, with 3 million records in all | one shard (0281eef) | two shards (1bd06ef) |
|---|---|---|
| gap when every witness loses power for 3 s | 37.2 s | 14.1 s |
| gap when all coordinators come back empty after 1 s | 8.0 s | 3.5 s |
| an empty witness rejoins, against a target of 30 s | 51 s | 14 s |

**With one shard, the empty witness misses its target, and the first gap outlasts the 30 s for which calls wait.** That gap ends when the slowest
witness has loaded its disk, which took them 9.5 to 33.4 s. Two earlier runs had gaps of 23.6 and 26.7 s.

On the faster machines, at 115,000 grants a second, a witness that was killed for 4 s had caught up 1.4 and 1.7 s after its start with 100,000 records
(cf90618), and 8.3 s after it on the one slower machine. With 3 million records it took 7.8 to 13.6 s (68c8b31), all but 2 to 3 s of it to load its own disk.

The cheats ran there at 115,000 grants a second:

| shards | strongest evidence within 2 seconds | median | slowest |
|---|---|---|---|
| one (0281eef) | 41 of 43 | 105 ms | 0.8 s |
| two (1bd06ef) | 48 of 49 | 51 ms | 1.0 s |

In both rows `late-writes` left at most a report and kept the lead, but detours cut its 100 ms to about 20. **At 0281eef `late-client` left no evidence and kept the lead.**
It delayed a client by 100 ms, and the likely victim's clock was 59 ms fast. A client keeps its clock's correction through slow rounds, which catches that cheat in the simulator (6a77e2f).
**A leader can still hide 50 ms of delay plus as much as the client's clock is fast,** if it is late from the session's first frame, or delivers a late round's reply faster than any before.

6a77e2f ran on one machine only, with four cores a run and 5,000 to 10,000 grants a second. `drill lies` caught all 49 cheats, with a median of 61 ms and the slowest in 1.15 s. Five runs with faults,
on one shard and two, broke no promise in 3.5 million grants. [journal/final-check.md](final-check.md) has the runs.
