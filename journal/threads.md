# Why users did not get what `bench` showed

Against a cluster from `up`, on a busy host, a program with 25,000 goroutines had carried 214,000 to 330,000 of the burst of 400,000, and `bench --profile` 305,000.
With its own cluster `bench` carried 399,000. We listed what differs between them, and timed each difference by itself.

All runs had one 32-core machine, with a million records at Zipf 0.56, whose hottest account is as hot as the main job's. Figures are a transfer's, in ms.
The floor's p99 in the same runs was 6.5 to 9.3 at 120,000 and 8.4 to 11.3 in the burst, and the host took under 0.15 of a core.

| three rounds | p50 at 120,000 | p99 in the burst |
|---|---|---|
| `bench` with its own cluster | 10.0, 11.1, 9.3 | 47, 53, 38 |
| against `up` without its archive | 9.7, 10.8, 10.0 | 38, 69, 38 |
| with the archive | 10.1, 11.3, 10.0 | 94, 56, 39 |
| without it, and the load on 32 threads in place of 16 | 10.2, 11.1, 9.7 | 53, 64, 37 |
| nodes on 32 threads, as when started by hand | 11.5, 12.5, 12.0 | 58, 98, 61 |
| **the same, with threads that follow the load** | 10.0, 10.6, 9.6 | 40, 59, 36 |
| against `up`, with 32 threads and Go's default collector | 12.9, 12.8, 9.1 | 475, 348, 128 |

**`up` is as fast as the cluster of `bench`.** We had suspected its archive, which writes to the witnesses' disk and takes a quarter of a core. It was slower in one round of three.
Three other things explain the gap.

## The host

We first ran that comparison while the host took 3.5 to 13 cores. The burst that was carried then ranged from 99,000 to 341,000, with no regard to the archive, the threads or the collector.
That range holds every figure of the complaint. The load needs 21 cores, so a comparison without steal time says nothing.

## The nodes' threads

A local cluster gives a witness an eighth of the cores and a coordinator a quarter. A node that was started by hand took them all. Go wakes an idle thread for each small job, and
with 32 that cost 2 ms of the median and a third of the burst's p99. We think that each job then starts on a colder core.

A node now starts from 4 threads for each shard, or 8 for a coordinator, doubles them when two thirds are busy, and halves them slowly. That gave back all of the loss.
A fixed cap would be simpler, but thousands of clients need more cores for their signatures. The price is that Go no longer follows a control group's CPU limit
that changes while the node runs. We did not time a node that has a large machine to itself.

## The client's collector

`bench` has a ballast, and a program has none. With the default collector the load collects four or five times a second, and each collection scans 25,000 stacks.
The table's last row carried 363,000 to 390,000. It also started with clients that had never been used, so we ran it again after a second's warming, once each:

| | p50, p99 at 120,000 | p50, p99 in the burst | collections in the burst's 3 s |
|---|---|---|---|
| one process | 9.9, 37 | 41, 105 | 15 |
| with `GOGC=800` | 9.6, 36 | 31, 103 | 2 |
| 16 processes of two threads | 15.6, 26 | 56, 426 | 122 |
| with `GOGC=800` | 17.7, 29 | 55, 459 | 16 |

All four carried 390,000 or more. In one process, a seventh of the collections left the p99 where it was, since a single one delays a hundredth of so short a phase.
In 16 processes the collector is not the cause at all. We suspect their two threads each, and did not test that. **This part of the gap is open.**

So we did not halve the client's garbage, which would gain less than `GOGC=800` did. Of what `BenchmarkCalls` allocates, 36% is the calls' own objects, 28% deliveries,
14% write buffers that the pool had lost and 6% frames. The first two outlive their call, as [client-cost.md](client-cost.md) explains.
We also decided against a ballast in the library, since it would count against a program's own memory limit.

## Fixed cost at low load

At 120,000 grants a second the leader uses as many cores as in the burst. We tried these on 200,000 records, for 3 s each. The first round was disturbed by the host, so these are the other two.
They were switches of a few lines in a trial build, and none was kept.

| | p50 | p99 | µs a grant: load, leader, a witness |
|---|---|---|---|
| as it is | 9.5, 9.6 | 15.2, 17.1 | 54, 31, 19 |
| sockets and the clock by raw system calls | 9.0, 9.2 | 15.6, 18.2 | 55, 31, 18 |
| those, and the lease's clock read once a millisecond | 8.4, 8.8 | 16.0, 16.9 | 54, 31, 17 |
| 3 threads for a witness and 4 for the leader | 8.3, 8.7 | 15.6, 17.7 | 56, 26, 17 |
| 2 and 3, with 6 for the load and raw calls | 9.7, 10.0 | 25.9, 25.1 | 40, 21, 14 |
| lanes of 16 KiB in place of 4 | 8.4, 9.0 | 16.6, 17.7 | 55, 31, 17 |
| 8 threads for the load | 8.6, 8.8 | 17.4, 21.0 | 48, 33, 18 |
| frames at least 500 µs apart | 8.8, 9.1 | 15.5, 16.6 | 54, 30, 18 |
| batches 600 µs apart in place of 900 | 11.0 on a busy host, 9.5 | 18.4, 15.6 | 54, 31, 19 |
| all but the smallest threads together | 8.6, 9.0 | 18.7, 16.2 | 47, 25, 17 |

Most take 0.5 to 1 ms off the median, but they do not add up, and none improves the p99. That did not seem worth unsafe system calls, or a cache in the clock that leases depend on.
A witness's profile is flat: system calls take 24%, the replay 21%, Go's scheduler 12% and checking signatures 8%.
