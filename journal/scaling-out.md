# Scaling out

The targets were 70% of linear up to 8 shards, and 2 million grants a second with 250,000 workers and 30 million records.

- **Linear: met, narrowly.** Eight shards give 73%, or 1.8 million grants a second.
- **Two million: missed** on `growth.json`, with 1.89 million at best. Even keys reach 2.1 million, but that is another workload.
- **The hottest accounts saturate between 200,000 and 600,000,** whatever the number of shards. The rates above hold for the 10 s that
  were measured, while those queues grow. No longer run was made.

## The machines

Virtual machines whose traffic passes through tunnels that use their cores; processors vary. Coordinators and client machines had
8 cores. Witnesses had 8 in the first series (964c90d, 846927e, cc595ee), and 4 in the second (ecf8783, 775dfa5). The host took up to
2 cores from one or another machine, and the second series' rounds were longer for the same code. Compare only within a series.

"Busy" is cores in use on a machine, tunnels included, from `/proc/stat`. Rates are summed over the `--part`s, and a quantile is the
worst part's. Latency is a transfer's, from when it was due to its acknowledgement, in ms. Every run had 0 violations, and its books
balanced. Only the run that lost two coordinators of one shard had failed calls. No coordinator got a proof or a finding, only reports.

For each shard there were 3.75 million records placed by hash, 31,250 workers on 20 clients, 5 witness machines, 1 coordinator and 2
client machines. The phases were 25,000 and 75,000 grants a second for each shard, 5 s each, and 10 s flat out.

## First: every coordinator replayed every shard

| shards | 964c90d | 846927e | cc595ee | coordinator's busy cores, GiB (964c90d) |
|---|---|---|---|---|
| 1 | 289,000 | 352,000 | 326,000 | 3.6, 2.0 |
| 2 | 669,000 | | 624,000 | 5.2, 4.3 |
| 4 | 708,000 | 619,000 | 728,000 | 6.6, 7.7 |
| 8, two on each witness machine | 781,000 | | | 6.8, 15.4 |

Two more runs missed their `--start-at`. At 4 shards, `Replica.Replay` took 70% of a coordinator's event loops, and spinning replay
helpers a fifth of its CPU. The helpers have since gone: see [replay-cost.md](replay-cost.md).

### Followers and spares (1823dfc)

| option | for | against |
|---|---|---|
| The cluster file lists each shard's coordinators. | Simple to state. | A shard stops for good when those are dead or convicted, until the owner fetches an offline key. Not built. |
| A spare starts when it sees no leader. | No new field. | It cannot see convictions, and a shard has no standby after one failure. Not built. |
| **The witnesses call the first two that they can rely on.** | They already know who answers, lags, cheated or is revoked. One flag in their gossip. | Every coordinator keeps idle links to every shard. |

Three details came from asking how it could go wrong:

- Two coordinators could claim to be ready and never lead, which proves nothing against them. So one that has just failed does not
  count among the two.
- If only ready ones counted, one failure would call every spare at once. So one that is behind counts for a minute.
- A test showed that a rolling restart of the witnesses called a spare: each blamed the leader that it had yet to hear.

With 8 shards on 16 cores of one machine, 1ccf5ac gave 201,000 grants a second, and 150,000 with all made to follow. One shard on 2
cores gave 46,000. 150 simulated runs across shards with 3 to 5 coordinators passed, as did `drill faults --shards 4 --coordinators 4`.

**The price is the double failure.** At 8 shards and 600,000 grants a second with even keys (775dfa5):

| power loss | what followed |
|---|---|
| one coordinator | Its standby led. The worst second had 565,000 grants, and p99 was 664 ms. The spare was still behind 85 s later. |
| a shard's leader and standby together | 55 s without a leader. Within 5 s all workers waited on that shard, and 250,000 calls failed. |

In those 55 s the witnesses gave up on six spares' epochs, and five spares copied from the same witness at once. Three followers would
ride it out, for about 2 GiB and a quarter to a half of a core each. That was not measured. The wait has since been [shortened](spares.md).

### Loading (fdd473a)

Loading ran at 170,000 to 260,000 records a second for any number of shards. Each request named 256 records, so it visited every shard,
and shard 0 logged all its values. With one shard to a request, and spares, 30 million records take 24 to 27 s: as long as one shard's share.

## Second: frames grow with the square of the cluster (775dfa5)

At ecf8783 no machine was busy, yet 8 shards gave 1,292,000, and a read took 21 ms at light load. Each leader hears from all 160 clients,
and each session paced itself as if it were its client's only one. Checking frames' signatures took 18% of a coordinator's CPU, and checking
certificates 17% of a client's. We had expected `span` to matter, but it is under 2%. With even keys, and only the clients changed:

| operations that make a full frame | depth of a session's pipeline | flat out | p50, p99 at 600,000 | coordinator's busy cores |
|---|---|---|---|---|
| 16 | by the path | 1,702,000 | 113, 270 | 5.0 |
| 64 | 2 | 2,116,000 | 95, 254 | 4.6 |
| 128 | by the path | most parts missed their start | | |
| 128 | 1 | 2,122,000 | 92, 242 | 4.0 |

A fixed depth would slow long paths, and any constant would change one shard. So a full frame is 16 operations for each shard, and the
depth is divided by the shards, down to 2. The three variants were two constants each, and were not committed.

## The result (775dfa5)

Clusters of 1, 2 and 4 shards ran side by side, on the machines of the 8.

| shards | cores | keys | flat out | of linear | for each core | busy: coordinator, witness, client | p50, p99 at 25,000 a shard | at 75,000 |
|---|---|---|---|---|---|---|---|---|
| 1 | 44 | Zipf 0.6 | 309,000 | | 7,000 | 3.1, 1.8, 4.0 | 25, 36 | 29, 48 |
| | | | 305,000 | | 6,900 | 3.1, 1.8, 3.8 | 24, 61 | 29, 45 |
| 2 | 88 | | 571,000 | 93% | 6,500 | 4.1, 1.8, 3.4 | 43, 69 | 45, 85 |
| | | | 578,000 | 94% | 6,600 | 4.1, 1.9, 3.3 | 38, 73 | 42, 120 |
| 4 | 176 | | 1,025,000 | 83% | 5,800 | 4.6, 1.8, 4.4 | 71, 94 | 77, 266 |
| | | | 1,017,000 | 83% | 5,800 | 4.3, 1.8, 4.2 | 57, 89 | 64, 274 |
| 8 | 352 | | 1,762,000 | 72% | 5,000 | 4.3, 1.9, 4.2 | 99, 156 | 115, 3,441 |
| | | | 1,836,000 | 75% | 5,200 | 4.3, 1.8, 4.2 | 87, 130 | 103, 3,080 |
| 1 | 44 | even | 303,000 | | 6,900 | 3.0, 1.7, 3.7 | 29, 42 | 34, 52 |
| | | | 277,000 | | 6,300 | 2.6, 1.8, 3.7 | 29, 60 | 33, 50 |
| 2 | 88 | | 629,000 | 108% | 7,100 | 3.9, 1.8, 3.6 | 45, 79 | 53, 152 |
| | | | 600,000 | 103% | 6,800 | 3.9, 1.9, 3.4 | 39, 64 | 45, 83 |
| 4 | 176 | | 1,030,000 | 89% | 5,900 | 4.2, 1.7, 4.4 | 67, 89 | 71, 209 |
| | | | 1,114,000 | 96% | 6,300 | 4.4, 1.8, 4.5 | 68, 93 | 80, 229 |
| 8 | 352 | | 2,105,000 | 91% | 6,000 | 4.4, 1.8, 4.4 | 106, 143 | 115, 266 |
| | | | 2,105,000 | 91% | 6,000 | 4.3, 1.8, 4.3 | 86, 127 | 101, 242 |

Figures over 100% say that the baseline is weak: one of its client machines lost about a core to the host. Against the 334,000 that one shard
gave on other machines, with twice the client machines, 8 shards are 67% of linear. A coordinator holds 4.3 to 4.7 GiB at 8 shards.

`growth.json` itself offers 600,000 and then 2 million. All four runs held the first:

| keys | achieved of 2 million | p99 | most cores that the host took from a leader |
|---|---|---|---|
| Zipf 0.6 | 882,000, with 43,000 jobs unserved | 42 s | 1.2 |
| Zipf 0.6 | 1,892,000 | 28 s | 0.2 |
| even | 619,000, with 2.5 million jobs unserved | 24 s | 1.4 |
| even | 1,483,000 | 5 s | 0.3 |

In the three bad runs, the leader that lost the most used the least CPU, and its traffic stayed level while the others' rose and fell
together. So all workers had piled up on one shard. Its rate fell far more than its cores did, which we cannot explain. It may have lost the
core that its event loop or tunnel needed, or a shard with 250,000 waiting workers may slow itself down. It did not happen flat out.

## One shard

`harborline.json` on 5 witnesses, 2 coordinators and 4 client machines. In the second series, four such clusters ran side by side.

| series | run | commit | p50, p99 at 120,000 | achieved of 400,000 | p50, p99 in the burst |
|---|---|---|---|---|---|
| first | plain | 964c90d | 20, 27 | 378,000 | 93, 4,784 |
| | | 846927e | 19, 541 | 399,000 | 26, 1,688 |
| | | cc595ee | 19, 26 | 384,000 | 99, 4,325 |
| | 2 ms added to each witness | 964c90d | 29, 76 | 362,000 | 320, 6,881 |
| | the same, with three nodes catching up | cc595ee | 32, 73 | 346,000 | 688, 7,537 |
| | `once.json` | 964c90d | 22, 98 | 326,000 | 1,589, 7,668 |
| | | 846927e | 21, 135 | 342,000 | 1,376, 7,340 |
| | | cc595ee | 22, 43 | 330,000 | 1,704, 8,127 |
| second | plain, machines A | cc595ee | 30, 47 | 322,000 | 3,408, 12,583 |
| | | 775dfa5 | 33, 61 | 318,000 | 3,506, 11,010 |
| | plain, machines B | cc595ee | 27, 48 | 321,000 | 1,835, 9,306 |
| | | 775dfa5 | 21, 77 | 315,000 | 2,081, 9,044 |
| | 2 ms added to every round trip, A | 775dfa5 | 38, 62 | 304,000 | 3,244, 11,797 |
| | the same, B | 775dfa5 | 39, 68 | 308,000 | 2,163, 11,010 |
| | `once.json` | 775dfa5 | 31, 158 | 278,000 | 3,146, 11,534 |

The second series looked like a regression, so we ran cc595ee on the same machines. Its rate is the same, so the machines explain the fall.
Its p99 at 120,000 was lower in both pairs, which two runs cannot settle. The newer code uses a fifth less CPU.

Power losses while flat out, which close no connection. No call failed:

| commit | before | two witnesses lost: rate, longest gap | then the leader |
|---|---|---|---|
| 964c90d | about 380,000 | about 320,000 | about 315,000, after 654 ms |
| cc595ee | 418,000 | 335,000, 38 ms | 239,000, 647 ms |
| 775dfa5 | 334,000 | 248,000, 663 ms | 176,000, 2,039 ms |
| 775dfa5, 2 ms added | 292,000 | 270,000, 26 ms | 189,000, 1,818 ms |
| 775dfa5, 2 MiB replies | 374,000 | 167,000, 3,085 ms | 239,000, 680 ms |
| the same | 348,000 | none lost | 239,000, 669 ms |

**A standby cannot keep up with a shard at its peak** on these machines. It asks for 512 KiB of log, replays it, and only then asks again.
Raising `logPerReply` to 2 MiB gave back the short failover, but one of its two runs had a gap of 3 s when the witnesses were lost. One of the
three left had already fallen behind, and had to catch up first. We did not find out whether the larger replies caused that, so the constant is unchanged. Asking for the next reply before replaying is the likelier cure.

## What crossing costs

Transfers between two records on an idle 4-shard cluster, both in one shard or in two:

| commit | one worker's p50, p99: same shard | two shards | hand-offs a second with 50 workers: same shard | two shards |
|---|---|---|---|---|
| 964c90d | 11, 16 | 27, 31 | 210 | 70 |
| cc595ee | 16, 23 | 37, 44 | 114 | 51 |
| 775dfa5 | 14, 24 | 28, 154 | 182 | 72 |
| 775dfa5 | 14, 147 | 32, 217 | 163 | 66 |

A transfer takes a little over twice as long, and a hot pair gets a third to a half of the hand-offs. The simulator predicts twice and half.
Those p99s are the second or third worst of 100 to 270 transfers. Single pauses of 150 to 400 ms came on a one-shard cluster too, and are unexplained.

## The next bottlenecks, on the way to ten times this

1. **The hottest account.** It gets 1 in 2,450 of all grants, so 45 writes a second at 600,000, and 150 at 2 million. A write across shards holds
   it for two rounds, and the reads between writes for a third. With rounds of 27 ms that allows about 12 to 18. The hottest 100 had a p99 of
   0.3 s at 200,000 grants a second, and 14 s at 600,000. No number of shards helps: the account has to be split, or its postings batched.
2. **Every client talks to every leader.** At the same load for each shard, a read's median went from 13 ms at one shard to 24 ms at eight.
   Larger frames only put this off. Eighty shards would need 1,600 sessions each, so workers would have to be grouped by the shards that they use.
3. **The leader's traffic:** 900 to 1,000 bytes a grant, about half of it five copies of the batch. Every flat-out run stopped between 1.8 and
   2.7 Gbit/s for each leader, with half its cores idle. That looks like the tunnel's limit, which we did not measure.
4. **The slowest shard,** and **catching up**, as above. Both get likelier to matter with every machine.

## The default

One shard. It carries two and a half times the normal load on the slower of these machines, and a second nearly doubles a transfer's latency.
