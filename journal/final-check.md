# The final check

The newest check is [that of 0.5.0](#the-check-of-050). [That of format 2](#the-check-of-format-2) ended at f79abfe. From [the check of format 1](#the-check-of-format-1) on, this page is about the release before that.

## The check of 0.5.0

Models that wrote none of the product made a recorder, a driver of faults and a checker, which share no code with it. Every node, gateway and client was a process in a network namespace of its own, on one busy machine.
The record had locks, jobs with several ids, call-offs, the agent, confined keys, the feed and exports. The faults were kills, pauses, cuts, lost and damaged disks, power cuts, clock steps, changes of members, freezes and renewals.

| code | runs | calls | faults | lost writes, conflicting grants or stale reads |
|---|---|---|---|---|
| while the last fixes landed | 50 | 1.18 million | 2,040 | none |
| c924ddaa, after which only tests and documents changed | 17 | 510,000 | 857 | none, and every other rule held too |

The first runs found [a commit outside a narrowed certificate](bugs/narrowed-client-commits-after-outage.md), and a data race in `Close`. [The reproductions](reproductions.md) and [the upgrades](upgrade.md#on-the-final-code) were also repeated on the final code.

**Its limits.** It judges the order of receipts only to about 200 ms, and gaps only over 3 s. Refusals for overload and after a jump of the clocks are only noted.
Of 92 lies that were planted in each of two records, it caught 88. The first four misses had been badly aimed, and were caught once that was mended. Nobody examined the other four.

## The check of format 2

A model that wrote none of the code made it. **No run gave a wrong answer, lost a write or convicted an honest coordinator,** in 112 million grants on separate machines.
A refill missed its time, and an honest leader can earn a delay record: findings B and D.

### The record

`scripts/secondcheck` in e776f46 uses only the public API, and shares no code with the drill. Each of two machines had 8 sessions, with leases of 1 and 5 s, and 64 workers. They made held transfers and
`Apply`s with and without `Once`, shared holds, `Read`, `Get`, `Put`, `Delete` and `List`. A quarter of the attempts at a transfer were abandoned at a random moment. Jobs with an id were retried on other
sessions, sent twice at once, and repeated after later faults.

Every transfer also adds 1 to a record of its own, so the last reading says how often it was saved. That settled 45,207 jobs with an unknown outcome, of which 28,387 had been saved. Money moves only within groups
of six, so every reading of a group must add up to zero. Times from different machines must differ by 150 ms to count. The checker caught all 15 faults planted in a local record, and again in one from separate machines.

| promise | what was demanded | times tested on separate machines | broken |
|---|---|---|---|
| P1 | No answer comes while a conflicting holder with a lower token still sees `Lost` open. | 2,863,663 | 0 |
| P2 | An acknowledged transfer is in the last reading. | 343,052 | 0 |
| P2 | No answer is older than one that came before it was asked for. A version has one value. | 4,439,440; 3,097,379 | 0 |
| P3 | Tokens are distinct, and versions follow them. A later request has a higher token. | 3,216,393; 3,747,960 | 0 |
| P5 | Nothing sent without a quorum is answered before that is back. | 3,930 | 0 |
| P6 | A job is saved once at most. A failed one wrote nothing. A refusal lasts. | 466,733; 95,610; 79,626 | 0 |
| P6 | No reading has half a transfer. Each last balance and version is that of the saved jobs. | 353,588; 9,600 | 0 |
| P7 | No proof or finding names a coordinator that was not told to cheat. | each run's `evidence list` | 0 |
| `Put`, `Delete`, `List` | They last, and a listing has just the names that can have had a value. | 55,234; 41,448 | 0 |

### The runs

Each plan hit a cluster of one shard and one of two, and pairs are for those. A cluster had five witnesses with 4 cores, and two coordinators and two client machines with 8. They were virtual machines
whose traffic passes through tunnels, at 3 ms a round trip. Each client machine also ran `drill faults --profile --rate 50000`. A power loss drops unsynced writes. These are all the runs.

| plan | commit | seconds | grants, drill | grants, second client | longest gap, s |
|---|---|---|---|---|---|
| 3 million records | 12f9025 | 250 | 20,149,474; 21,093,965 | 1,030,604; 498,341 | 23.5; 11.0 |
| disks | de9b37a | 175 | 13,111,244; 12,553,305 | 694,734; 240,198 | 6.4; 6.9 |
| a cheat | 9f2a417 | 120 | 5,617,376; 6,780,489 | 252,204; 160,177 | 10.8; 5.9 |
| 3 million records | f79abfe | 190 | 14,409,599; 14,151,968 | 745,654; 276,969 | 24.8; 19.8 |

Gaps are the second client's, and include the outages. A stall of one shard of two is no gap. No node crashed, and none needed an operator. The drill's failed calls were all `ErrLost`.

- **3 million records.** One witness lost power, then two and the leader. Three witnesses were cut off, the cluster was split with a client on each side, a witness came back empty, and every node lost power.
  The first run also had two one-way cuts. With one shard, losing the leader beside two witnesses left no gap over 200 ms.
- **Disks.** Every node lost power five times: with two old disks, with an old and an empty one under kept markers, twice within 4 s, and with two of the only three that had the last writes emptied.
  Each coordinator lost power with two witnesses down, and then a third witness did. Coordinators and a client machine were paused, and one coordinator lost power on links that lost, reordered and repeated packets.
- **A cheat.** One coordinator forked, served stale values, altered entries, let reads jump and cheated at random, each time with the other down or cut off, so that it led again. Every node lost power four times.
  All 133 proofs and 59 findings name it. The drill, which knows of no cheat, counted those proofs as its only violations.

On one machine, which was busy, the second client met 140 faults in six runs at 4b0444c, 7d78dc8 and with the mend of finding A, and eight cheats, with no violation. Nor had `drill faults`, in 230 faults on one shard and two.

**P4.** `drill lies` at f79abfe caught all 60 cheats that must leave evidence, with a median of 69 ms and the slowest in 1.24 s. The 8 harmless ones broke nothing. At 4b0444c it caught 56 of 56, in at most 1.36 s.

### Findings

| | finding | now |
|---|---|---|
| A | **A returned quorum could stand still for 3 s.** Witnesses that are killed before they store a new-view batch may not echo it once they resume, and did not ask for another epoch either. It showed as a gap that outlasted its faults, and again in one of eight aimed tries. | Mended in 12f9025. Its case in `TestGaps` fails without that, and none of 15 more tries took over 0.33 s. |
| B | **An empty witness took 32.7 s to refill 3 million records** in one shard at f79abfe, against 30. At 12f9025 it took 13.7 s. With two shards these were 24.1 and 12.7 s. | Open. |
| C | **A rebooted witness can be out for long.** Under this load one took 12 to 25 s to be good again, and once 46 s, with its cores nearly full. Two more lost power in those 46 s, so that shard had no quorum for 11 s. | Open. That is three out of five, so no promise broke. |
| D | **Honest leaders earn delay records.** After three witnesses had been cut off for 4 s, all four clusters had a `withheld-frame` that counts the outage as the leader's 4.4 s. With two shards, seven `withheld-outcome` of 1.0 to 1.4 s came in three runs. | [Mended](outages-and-blame.md). |
| E | After a power loss everywhere, 3 million records stood still for 23.5 and 24.8 s in one shard, of which the power was off for 3. In the second, the replay of the log took 13 s and the leader's live snapshot 9 more. | Under the 30 s after which calls give up. It was 37.2 s at 0281eef. |
| F | A `List` that is under way when all witnesses die gives `ErrUnavailable` at once, where other calls wait. | Left. |

### Speed on those machines

`workloads/harborline.json` on one shard, in two parts. Latency is a transfer's, to its acknowledgement, in the worse part. Each row is one run.
Bytes are from the leader's network interface. `bench --metrics` reported twice as many, probably since it counts a tunnel's packets twice.

| | machines | p50, p99 at 120,000, ms | achieved in the burst | p50, p99 there, ms | leader's bytes a grant: at 120,000, in the burst |
|---|---|---|---|---|---|
| 12f9025 | first | 45, 125 | 297,000 | 2,130, 6,554 | |
| de9b37a | first | 25, 40 | 335,000 | 770, 4,391 | 780, 650 |
| de9b37a | second | 32, 59 | 279,000 | 2,327, 6,619 | 730, 640 |
| 5eb5092 | first | 32, 55 | 307,000 | 1,769, 5,767 | 940, 900 |
| 5eb5092 | second | 29, 47 | 319,000 | 1,638, 3,834 | 950, 900 |
| the [floor](floor.md) | first | 21, 31 | 388,000 | 77, 565 | |
| the floor | second | 23, 106 | 394,000 | 61, 296 | |
| 12f9025, two shards | second | 93, 229 | 245,000 | 3,932, 9,306 | |

**One shard still does not carry the burst here, and these single runs show no gain in latency over 5eb5092.** The leader sends a fifth less at 120,000. Why the runs of 12f9025 were slower is not known.

### What it did not test

- P8 and the 2 s of P4 were timed only by `drill lies`, on one machine. The API shows no receipt, so P3 rests on tokens and real time.
- No wrong clock, slow or full disk, crowd of waiters, lapse of a `Once` id, agent, or fault during a burst. Changing witnesses is not built.
- Nobody else has reviewed the mend of finding A.

## The check of format 1

The check was made on separate machines at 9d1b3a4, and repeated at 1bd06ef and 0281eef, each time by a model that wrote none of the code or tests. **No run broke P1 to P3 or P5 to P7.**
**At 0281eef one cheat, `late-client`, left no evidence at all,** against P4: finding 8. Every other cheat left its evidence within 2 s, except `late-writes`, which keeps the lead and gains about 20 ms.
With 3 million records in one shard, an empty witness and a restart of all witnesses both take over 30 s: findings 3 and 4. A fault of liveness stopped each of the first two rounds:
finding 1, then finding 3. The third had only the cluster of one shard. [A fourth](#the-round-on-one-machine), at 6a77e2f, had one machine, and found that **finding 8 is only partly mended.** [Earlier checks](#earlier-checks) are at the end.

## What was found

| | finding | now |
|---|---|---|
| 1 | **An honest leader was deposed as it opened its epoch,** after a loan of 4.4 s: once in seven slow openings. Appeals made during the loan counted as seconds old at its first batch with frames. The next choice had no state, and the lead came back 0.65 s later. The simulator reproduces it at 9d1b3a4 and not before. | Mended in 1bd06ef. Its test fails without that, and none of seven more slow openings was deposed, nor either of two at 0281eef. But see finding 7. |
| 2 | **`late-writes` beside busy clients still keeps the lead,** in four runs of four, also with six quiet clients added. Detours cut its gain within 2 s: a writer's median wait was 31 ms with one shard, against 12 before the cheat and about 110 before detours began. With two it was 37, against 20. The load fell to 81,000 grants a second with one shard. It earned only `overtaken`. Four runs at 1bd06ef gave the same: 31 ms against 12, and 35 to 40 against 17 to 23. Two at 0281eef gave 37 to 42 against about 25, at 78,000 grants a second. | The manual allows this. At 5,000 a second on one machine it got its finding in 1.2 s. |
| 3 | **An empty witness can refill for ever.** With 3 million records in one shard it copied two checkpoints in turn at 9d1b3a4, and took 37 s against a target of 30. At 1bd06ef it copied three, and was still out after 85 s, when the plan cut every witness's power. It rejoined after 114 s. With two shards it took 25 and 14 s. [The cause](#refills-that-do-not-end) is below. | The loop is mended in 0281eef, whose test fails without that. The witness then made one copy, in about 19 s, and replayed 74,000 batches in 31 s more. **Its 51 s still miss the target.** |
| 4 | **After a power loss at every witness, 3 million records in one shard stood still for 26.7 s.** All five must load, and they took 8 to 23 s. Calls give up at 30. With two shards it was 12.9 s. At 1bd06ef these were 23.6 and 14.1 s. **At 0281eef one shard stood still for 37.2 s,** since the loads took 9.5 to 33.4 s. Calls did give up: 11,573 of the drill's failed, and 365 more commits had an unknown outcome. | Open. |
| 5 | Loans of 3 million records took 6.4 and 9.0 s from three lenders, and of half as many 2.7 to 5.2 s. At 1bd06ef they took 5.9 and 6.1 s, and 2.3 to 3.3 s. At 0281eef they took 6.6 s, and 6.9 s from five lenders. Holders with the default lease lose their locks. | The manual says so. |
| 6 | A witness that was 20,000 batches behind complained that the leader withheld an outcome. It was alone, and signed nothing. A new cluster can use up five epochs in 30 ms, while its links come up. | Left. Neither cost a grant. |
| 7 | **The mend of finding 1 lets a censor lead for longer.** An appeal's 800 ms now gain at most 150 ms a batch, so a leader that sends its batches in bursts slows them. In the simulator, with bursts 550 ms apart, the censored write took 3.9 s. If certificates were prompt it took 3.3 s, and ended with a finding. At 9d1b3a4 it took at most 1.8 s, with no finding in either case. | Left, and the manual now says so. Real time, restarted as the epoch opens, passes finding 1's test and keeps the 1.8 s. |
| 8 | **A leader can delay a client unseen by 50 ms plus as much as that client's clock is fast.** `late-client` held one client's frames for 100 ms each, for 5.5 s. It earned no report or finding, and kept the lead. [The cause](#a-fast-clock-hides-a-delay) is below, and is as old as the client. | **Partly mended in 6a77e2f, and shown only in the simulator.** A leader can still [undo the correction](#a-fast-clock-hides-a-delay), so the bound stands as found. |

### A fast clock hides a delay

A client corrects its send times by the witnesses' median. At 0281eef it drops that correction whenever a round agrees with its own clock, and a slow round agrees with more.
So the leader's delay undoes the correction, and the client dates its frames late by its clock's error. Only the frames already in flight can show the whole delay, and only if they meet a rival.

The run's records do not name the victim. The drill on one machine lost about 18,500 grants, which fits one of its ten clients. Three minutes later that machine's clock was 59 ms ahead of the
witnesses' median, which leaves 41 ms to see. The simulator reproduces it, with rivals that start a moment after the cheat:

| clock fast by, ms | delay, ms | at 0281eef | if a correction is kept while rounds agree with it |
|---|---|---|---|
| -60, 0, 30, 150 | 100 | a finding in 0.5 to 0.6 s | a finding in 0.5 s |
| 60, 90 | 100 | nothing in 20 s | a finding in 0.5 s |
| 30 | 70 | nothing in 20 s | a finding in 0.5 s |
| 200; 260 | 230; 280 | nothing in 20 s | the lead changes within 2 s, with no finding |

6a77e2f makes that change, and five of its test's nine cases fail without it. By reading, a session that is delayed from its first frame still never learns its clock's error.

**At 6a77e2f a leader can also undo a correction.** The client's offset comes from its quickest delivery so far. If a late round's delivery is quicker still, the offset no longer fits
and zero does, so the client takes zero. In the simulator, deliveries took 1 ms longer until the cheat began. With the clock 60 or 90 ms fast and a delay of 100,
the leader then kept its lead for the 5 s of the test, with no evidence, on three seeds of three. Jitter could do the same by chance.

Without the rule that returns to zero, the leader lost its lead in all 36 such runs. But a far client whose clock was stepped and put back then sent 153 to 288 detours in 3 s,
against 75 to 165 at 6a77e2f and 75 to 117 before. In none of the three forms did those steps cost an honest leader a finding or its epoch.

### Refills that do not end

This is how it was before 0281eef. A witness writes a checkpoint once its log has grown by half a checkpoint's size. A node that is behind by half a checkpoint's size of log copies the checkpoint
instead. So if the source finishes another during a copy, the node copies that one too. Each copy took 25.5 s, at 36 MiB a second, and the source
wrote a checkpoint about every 37 s. The log between two would have replayed in about 10 s.

If a copy takes longer than that interval, it never ends while the load lasts, and the shard has one witness less to lose. In the simulator, with 6 MB of records, one busy writer and
an empty witness 70 ms further away than the others, it began 26 refills in 10 s and did not catch up. Without that rule it began one, and caught up in 0.86 s.

## A second record and checker

The drill's checker should not be the only word. `scripts/secondcheck` in bd2fac7 shares no code with it, and uses the public API. It ran on
two machines, each with 8 sessions and 64 workers and leases of 1 and 5 s, on the same 2,000 records, of which 16 are hot. It reads, transfers among
up to four records, repeats `Once` ids, holds past a lease, and abandons calls and commits. It also sends a read every 20 ms, so that some are
sent during an outage. Every value names the job that wrote it, and at the end all records are read. Times from different machines must differ by 100 ms to count.

| promise | what it demands |
|---|---|
| P1 | No conflicting grants overlap, from `Acquire`'s return to the last moment at which `Lost` was seen open. |
| P2 | Each acknowledged write is read later. Each grant has the value and version of the last saved write with a lower token. |
| P3 | Tokens are distinct. Conflicting grants come in token order. No request has a lower token than one granted before it was sent. |
| P4 | The cheat's charge is in `evidence list` within 2 s of its first lie, and `verify` accepts every piece. A script polled for this. |
| P5 | Nothing sent after a quorum was lost is granted or committed before it is back. |
| P6 | A transfer is read in all its records or in none, and in none after an error other than `ErrUnknownOutcome`. A `Once` id is saved once, and refused only if saved. The balances add up. |
| P7 | `evidence list` has no proof or finding against a coordinator that was not told to cheat. |

It caught each of twelve faults planted in the records of all five power runs, one for each rule of P1 to P3, P5 and P6.

For this check it also kept **5,000 writers waiting on one record** through every plan. The largest of their proofs had 1,339 bytes. Eleven of their 134,746 grants
were passed by a request sent over 500 ms later, and each of those was sent as its machine was cut off. Waiters lost their places only while their machine was cut off or paused past its lease.
At 1bd06ef the largest proof had 1,298 bytes, and none of 132,089 grants was so passed. At 0281eef it had 1,339, and none of 40,045 was.

## Runs on separate machines

Each plan hit two clusters at once, of one shard and of two, but at 0281eef only the first. A cluster had five witness machines with 6 cores, and three coordinators
and two client machines with 8. They were virtual machines whose traffic passes through tunnels, 2 to 3 ms a round trip. Each client
machine ran `drill faults --profile --rate 60000` beside the second client, which gives about 115,000 grants a second between faults.
A power loss drops unsynced writes. These are all the runs. Pairs are for one shard and for two.

| plan | commit | seconds | grants, drill | grants, second client | sent without a quorum | violations | longest gap, s |
|---|---|---|---|---|---|---|---|
| power | 9d1b3a4 | 170 | 15,867,623; 16,144,995 | 446,614; 400,051 | 1,267; 1,257 | 0 | 9.8; 8.0 |
| 3 million records | 9d1b3a4 | 185 | 16,473,970; 18,490,924 | 425,810; 414,234 | 196; 192 | 0 | 26.7; 12.9 |
| network | 9d1b3a4 | 180 | 16,137,044; 15,624,298 | 342,543; 266,352 | 773; 770 | 0 | 5.3; 5.4 |
| stopping | 9d1b3a4 | 165 | 17,128,654; 17,325,499 | 480,042; 399,823 | 776; 781 | 0 | 7.3; 5.8 |
| random | 1bd06ef | 170 | 15,658,238; 16,310,736 | 340,935; 347,451 | not marked | 0 | 5.4; 3.3 |
| clocks and disks | 1bd06ef | 170 | 18,350,122; 18,220,012 | 488,336; 441,128 | no outage | 0 | 0.2; 0.2 |
| 3 million records | 1bd06ef | 185 | 17,103,503; 18,670,490 | 477,709; 443,125 | 199; 200 | 0 | 23.6; 14.1 |
| power | 1bd06ef | 170 | 15,258,422; 16,119,968 | 369,896; 401,773 | 1,270; 1,275 | 0 | 10.6; 9.1 |
| 3 million records | 0281eef | 185 | 14,640,921 | 319,175 | 193 | 0 | 37.2 |
| network | 0281eef | 180 | 15,574,256 | 266,174 | 773 | 0 | 5.4 |
| stopping | 0281eef | 165 | 16,835,463 | 315,944 | 769 | 0 | 7.4 |
| power | 0281eef | 170 | 14,549,539 | 263,031 | 1,258 | 0 | 11.9 |
| random | 0281eef | 170 | 14,516,020 | 242,581 | not marked | 0 | 8.9 |

The gaps are the second client's, and include the outages themselves. The drill's failed calls were all `ErrLost`, except in the 37.2 s of finding 4. No node crashed, but those with full disks stopped, as they should. Honest coordinators got
`void-receipt` and `overtaken` reports, and nothing more. Apart from finding 1, each change of leader followed a fault, or was a shard's return to its own coordinator.
At 1bd06ef, a successor was twice replaced in turn after 0.6 s of silence: as a one-way cut healed, and as all coordinators came back empty. No witness said that a leader stamped later frames first.
Nor did any at 0281eef. There a successor was once replaced after 0.35 s for lack of seals, just as a one-way cut healed. Every other change of leader followed a fault.

- **Power.** Witnesses lost power singly, in twos and threes, and five times all at once: with and without markers, with all coordinators, with an old and an empty
  disk, and twice within 3 s. Two came back on old disks together. A leader and its standby lost power together, also with two witnesses down.
- **3 million records.** Leader and standby lost power together, once with the third coordinator only just starting. Then all three came back empty. A witness came back empty, and at last all five lost power.
- **Network.** Two and then three witnesses were cut off, and the cluster was split with coordinators and a client on each side. Three cuts were one-way, and
  clients were cut off from all coordinators for 7 s. Then clients were 160 ms from the coordinators, coordinators 120 ms from the witnesses, and one client machine 90 ms
  from all, none of which cost an epoch. Links had jitter, and lost, reordered and repeated packets while nodes lost power.
- **Stopping.** Two witnesses and each coordinator got SIGTERM in turn, and then all witnesses at once. Three witnesses were killed, one came back, and the leader was killed. Three witnesses,
  two coordinators and a client machine were paused. All coordinators were killed.
- **Random.** Of eleven kinds of fault, 23 were drawn, 2 to 6 s apart: twelve partitions, six of them one-way, seven power losses, three witnesses killed twice, and delay with loss twice.
- **Clocks and disks.** One witness's clock was a day fast, the coordinators' an hour slow, and a client machine's ten minutes fast and then slow. Then all witnesses were ten minutes fast, and three were a second out.
  One disk had 20 operations a second, then all had 200, then 8 MiB a second. A writer's median wait rose from 10 ms to about 95 and 200 under the last two. None of this cost an epoch or failed a call of the drill.
  Then two witnesses' disks filled, and they were started again while full. Two coordinators' disks filled too, one of them a leader's. All rejoined once there was room.

### Cheats

Each cheat had a fresh cluster on such machines, under the same load for 9 s. Six need a second shard. Times are from the first lie until the expected charge was listed on another machine.

| shards | commit | strongest evidence within 2 s | median | slowest | grants | violations |
|---|---|---|---|---|---|---|
| 1 | 9d1b3a4 | 42 of 43 | 47 ms | 705 ms, `withhold-expiry` | 47,432,992 | 0 |
| 2 | 9d1b3a4 | 48 of 49 | 86 ms | 1,082 ms, `withhold-outcome` | 53,516,008 | 0 |
| 1 | 1bd06ef | 42 of 43 | 68 ms | 1,129 ms, `late-busy-writes` | 46,688,157 | 0 |
| 2 | 1bd06ef | 48 of 49 | 51 ms | 1,037 ms, `withhold-outcome` | 52,774,991 | 0 |
| 1 | 0281eef | 41 of 43 | 105 ms | 778 ms, `withhold-expiry` | 45,847,852 | 0 |

`late-writes` fell short in every row: finding 2. So did `late-client` at 0281eef: finding 8. At 9d1b3a4 with two shards it left nothing new, since that leader already had an `overtaken` report from the start of the load. In that run one of
the two drills was ended before it had checked its record. The grants include two more runs in each row: `late-writes` with quiet clients, and `feign-slow-link`, which need leave no evidence.
Otherwise `late-busy-writes`, `late-most-writes` and `late-client` got their findings in 385 to 1,129 ms, and lost the lead.
At 1bd06ef the script began 3 s late, so in the first cheat, `reads-jump-write`, three of the four drills were ended before they had checked their records. The second checker did check its own.
At 0281eef one drill of two was so ended in `late-most-writes`, and in `late-writes` with quiet clients. Its grants are not counted. The clocks were up to 114 ms apart, which blurs that row's times: the machine that listed the evidence was 7 to 23 ms ahead of the coordinators.

No call of the drill failed, no gap was over 241 ms, and no honest coordinator had a proof or a finding against it. `verify` accepted all 336 pieces, and 80 more at 0281eef.
With `--profile` the drill calls any new proof a violation of P7; those against the cheat are not counted here.

The scripts were first rehearsed on four cores at 5,000 grants a second, where all 49 cheats were caught within 1.2 s. An earlier rehearsal found no evidence of `hide-expiry`.
Its script woke the victim too soon, and the lie had probably gone to a paused client that the drill then killed. The power plan also ran there under the race detector, which found nothing.

### Not tested

- At 0281eef nothing ran with two shards, so neither did the six cheats that need them, and the plan for clocks and disks did not run. With two shards, the network and stopping plans last ran at 9d1b3a4, and the rest at 1bd06ef. No later commit ran on separate machines.
- No run had thousands of idle clients, which 7ed33eb is for. No cheat met a clock that was set wrong on purpose.
- The random plan drew no pause, and marks no outages, so its check of P5 was empty. Clocks were stepped, and none ran at a wrong rate.
- No burst to 400,000 a second, and no more than two shards. No 4 KiB block was ever half written, and no machine was replaced.
- No cheat met a power loss or a partition. [False roots](#the-second-check) last did at 13c0804.
- No session came near the limits on tickets and unread bytes, and no value was large.
- No cheat here keeps certificates out of the log. Only the simulator has that.
- The cheating coordinator takes no messages in the middle of a cut. Only the other plans ran that code.

## The round on one machine

These are all the runs of 6a77e2f. Each had real processes on four cores of a busy machine, with one clock. The plans had both checkers, at 5,000 grants a second from the drill.
A kill stood in for a power loss, so no unsynced write was lost. The random plan was drawn anew, with 24 faults, pauses in place of partitions, and its outages marked.
Only `drill faults` cut links. The network plan did not run.

| run | shards | seconds | grants, drill | grants, second client | sent without a quorum | violations | longest gap, s |
|---|---|---|---|---|---|---|---|
| random plan | 1 | 170 | 734,413 | 227,120 | 1,029 | 0 | 3.8 |
| random plan | 2 | 170 | 657,517 | 120,013 | 1,026 | 0 | 4.4 |
| power plan | 1 | 170 | 716,675 | 228,588 | 1,128 | 0 | 5.9 |
| `drill faults --seed 1`, 140 faults | 1 | 90 | 620,618 | | | 0 | 7.4 |
| `drill faults --seed 2 --coordinators 3`, 149 faults | 2 | 120 | 789,769 | | | 0 | 8.0 |

P7 held: the honest coordinators got reports only. The drill's failed calls were all `ErrLost`, and no node of the plans crashed. The second checker caught all twelve faults planted in the power run's record.
`drill lies` caught 49 cheats of 49, with no violation or failed call in 277,957 grants. The median was 61 ms, and the slowest `late-writes`, at 1,149 ms.
With one clock, its `late-client` says nothing of finding 8.

| change | verdict |
|---|---|
| ef4d04b: witnesses compare the headers that workers show them | No honest coordinator can be blamed, by reading. The proof's check is unchanged: two signed headers of one leader and epoch, where an honest one signs one chain. Its test fails without it. With a liar changed to send its fork to workers only, real processes proved it in 29 to 86 ms, six times of six. |
| ef4d04b: the liar waits ten times 1 ms before its crash | Every assertion and limit stays, and the least wait is still 10 ms. A starved liar now lives longer, so the drill less often meets a fork that reached no witness. The new test stages that on purpose, in the simulator. The first wait still passed nine runs of nine on two cores, so **the cause of the one failure is unconfirmed.** |
| 6a77e2f: a clock's correction is kept | No lease depends on it. A clock that was stepped can leave the offset too low by a delivery's time. That costs detours and reports, and by reading `audit` books it to the provider. It mends finding 8 only in part. |
| 2baaf3d: six simulator tests run in parallel | As strict. Each has its own world and simulated time, and no seed, limit or assertion changed. The race run is stricter. |

## Reading the changes

Detours, loans in shares, divided signature checks, catching up, a key's limits, hashing beside the replay and the leases' new clock were read for safety. No fault was found,
and the reading missed finding 1. In 54 simulated runs, countersignatures that were held back for up to 2.8 s cost a waiter with a lease of 1 s nothing.
Every test that `docs/promises.md` names exists. They were not each shown to fail. That page has eleven more rows, for promises that it lacked.

7ed33eb and 0281eef were read too, and the test of each fails without it. The first sends an empty frame only from a session with no request and no frame out, so it prolongs no lock.
The second only chooses a replay over a copy. A node still copies if the log is gone, and the rules for installing a copy and for good standing are unchanged.

A fault test may be replaced only by one as strict. These are the changes from 8280725 to 13c0804.

| change | as strict? |
|---|---|
| `TestNoStormOfEpochs` | Yes. It has all of its first form, and two more checks. |
| `rolling-restart` | Yes. It no longer waits for the standby, and now has targets. But a leader that gets SIGTERM waits for one itself, so no scenario stages the loss of a leader whose standby lags. |
| The simulator screens frames on their link. | Yes. A check takes as long as any job, and a link keeps its order. |
| It holds a turn's last message back half the time. | Yes, though every seed is now another run. The random runs reach both a batch and a finished sync in the middle of a replay. Only one message is ever held back. |
| Its audit no longer passes a batch that is gone from the disk. It has one more fault and four more targets. | Stricter. Each older fault is drawn slightly less often. |
| Two reworded mutants | Yes. Both were run, and caught: "undo without the epoch guard" by three scenarios, and by none of 300 random runs. |
| The store's model test | Stricter. It fails if a batch that was taken back is not cut on the disk. |
| fe6bf4c rewrote the test of a stalled checkpoint. | For a witness, yes. **For the leader, no:** its queue was measured only during the stall. 09ae3bd watched it to the end, but in both forms the stall cost the leader its lead, so a leader that never cut another batch passed. **Since mended:** both forms run, beside a short stall and the first form's slow disk, now with writes since reads no longer queue. Those two demand that the lead is kept, and catch that fault. Removing any of the four uses of `Congested()` fails the stalled test and the slow one. |
| CI runs `e2e` apart. | No, as before. [starved-holder.md](starved-holder.md) shows that the old way demanded what no lease can give. It cannot show that the first failure was that one. |
| CI runs all twelve scenarios, and a displaced waiter fails the drill. | Stricter. Gaps and the refill's 30 s still fail nothing with real processes. |

A second model read the changes from 13c0804 to 08790c7. "Caught" means that a fault was planted, and the new form failed.

| change | as strict? |
|---|---|
| 6a4f6b0 replaced the test of sampled signatures. | It caught one false signature in 32, which the first could not. **But it allowed 600 ms for 300, under less load, and the first form failed:** a witness waited for the turns of peers that lacked the batch. It no longer does (bda642a). Both forms run, with 300 ms. |
| 808c14a added a reader to `TestLateWritesAreFoundWithNobodyAhead`. | **No.** Without it the finding takes 3 to 11 s over twelve seeds, not 2, and the first form failed before that commit too. Nothing gets ahead there, so P4 is not at stake. That load now has its own test, with 15 s, and the manual states the limit. **The system was not changed.** |
| 5f6ebfe: shared clusters stop when idle, and `TestDrillLies` ran alone. | The first, yes. **The second, no,** and it is undone. Beside the others on two cores it passed ten times of ten. Its cheats also run on starved machines in the simulator. |
| b9f739c gave each cluster its own address. | **No.** On Linux the test of ports could see a clash only within a cluster. It now uses one address, and a lost claim is caught. |
| f8a1a02: the outage's commit has a long lease. | For the commit, yes: caught. The watcher's session had lost its open commit, and has one again. |
| 69b815e, 81dee76: the browser test | Nearly. Under load it demands no proof against the honest leader, where it demanded no evidence. An honest leader may earn a report. |
| c466a57: a commit's delay may be all excused. | Yes. An audit that excuses every commit is caught. |
| 9ca8c23: link tests have their own addresses. | Yes. They still free a port and take it again. |
| The drill exits 3 for a missed target. | Yes. The tests accept 3 only with a miss, and now check `held` too. As before, a miss fails no test. |
| Five more cheats, and the liar sees detours. | Yes. The older cheats keep their loads and limits. A random run draws each a tenth less often. |
| The simulator varies the size of replies, sets disks aside with the real code, and drops a message that is too long. | Stricter, though every seed became another run. |
| 09ae3bd, 48a75d6, 010adde, 986c518, cb7d4c2 | Stricter. A doubled limit on the checkpoint's queue is caught. |
| cf90618: a leader gets a share and the whole, and one test drops checkpoints to set its stage. | Yes. A second share, a second whole, a loan to another and a loan of uncertified batches are each caught. |
| a170ecc: the check of leases dates a frame by its detour too. | Yes. A frame's first sign still counts. One with no other sign was dated at zero, which failed two seeds wrongly. |
| f39c024: runs with low limits allow refusals, and skip the reference model. | Yes, by reading. Only new runs and seeds do so. |

That reading added random runs with busy clients, since none of 300 others had a witness time a detour to a miss. Among the first 7,800 fresh seeds, two failed
for one cause. **A witness on a dead branch, more than one reply behind, never caught up** short of a refill. It asked ahead, found the fork and asked
again, and its source passes over a request while it reads. It now awaits the first reply (0035831). Good standing had hidden this from most runs,
which now demand that every witness catches up. Of 13,058 more seeds at 2cf71d3, only the two of a170ecc failed. All 36 mutants were caught at 3784212: 31 within
400 seeds, and five by scenarios.

The checking models read the last five.

| change | as strict? |
|---|---|
| b18a695 looks for the proof of a false signature at every witness. | Stricter. One witness's message was enough before. |
| a170ecc dates a frame by its detour too. | Yes. A client's lease counts from the first sending by any route, so the later date was wrong. An early notice is still caught. |
| 9d1b3a4 rewords the mutant that gives notice early. | Yes. It was run, and the second seed caught it. |
| `TestLateWritesOfTheOnlyClientAreFoundInTheEnd` | No, as above: 15 s for 2. With one client nothing is reordered, so P4 is not at stake. |
| 0281eef takes `sim`, `sim/scenarios` and `liar` out of CI's run under the race detector. | For their assertions, yes: all still run. **For races, not quite.** The ledger hashes large batches on other goroutines, and coverage shows that `liar` starts both kinds. Parallel worlds also share the signature tables. The ledger's own tests start both kinds under the detector, and `e2e` runs whole nodes under it. 2baaf3d has since put all three back. |

## Earlier checks

### The second check

It ran on such machines at 6c73db9, and again at 13c0804, with up to 600,000 records. No run broke P1 to P7.

| plan | commit | grants, drill | longest gap, s |
|---|---|---|---|
| power | 6c73db9 | 14,049,313; 17,673,355 | 20.5; 6.0 |
| network | 6c73db9 | 18,038,914; 17,760,566 | 8.1; 7.6 |
| false roots | 6c73db9 | 8,273,315; 8,740,254 | 5.3; 3.3 |
| stopping, and replacing a machine | 6c73db9 | 23,492,769; 23,149,513 | 4.3; 4.3 |
| power | 13c0804 | 17,902,280; 19,479,440 | 8.5; 5.4 |
| random | 13c0804 | 15,567,034; 15,468,202 | 5.2; 3.7 |
| false roots | 13c0804 | 3,816,710; 4,041,023 | 3.5; 2.0 |

For false roots, a special build kept a false batch on the disks for 20 s, and all five witnesses lost power with it synced. All started again without it.
Of 44 cheats, 43 left their strongest evidence within 2 s at both commits: the medians were 104 and 87 ms, and the slowest 1,512 and 1,702. `drill lies` on 8 cores caught all 44.

The check had faults of its own. Its first two runs sent nothing during an outage, so their check of P5 was empty, and one plant was at first no fault. In the first power run its script copied
disks without a sync and lost two witnesses' keys. The second client gave up meanwhile, and flagged 1,796 writes that nobody had read; the drill read them all back.

| finding | since |
|---|---|
| A witness on an old disk took over a minute to rejoin. With two such and the other three killed, one that returned left 20.5 s without a grant. | It refills sooner (83a662e), and took 5 and 7 s. |
| A witness took 8 s to make up for 4 s away. If two others failed meanwhile, grants waited about 2 s. | It [catches up faster](catching-up.md). |
| `late-writes` beside busy clients earned only a report, in four runs of four. | [Detours](lateness.md) (70cc41b), and finding 2 above. |
| In the simulator, a censored client in an idle shard could wait 2.22 s for its finding. | 1.92 s (5727d32). |
| `drill lies` stopped on "address already in use" where outgoing ports start at 16384. | Local clusters stay below that (c95d677). |
| Of eight planted faults, no test caught a witness that took another epoch's batch in the middle of a replay. | `TestNoOpeningInterruptsAReplay` (a6bbc1c). |
| A witness dropped a last batch that fails its replay without a word. | It logs that (afc16a7). |

### The first check

It ran at d53787f on two cores of one machine, at up to 5,000 grants a second, since no others could be had. An earlier second checker, which was not kept, caught
eight planted faults. Two mixes of 250 faults in all, seven scenarios and all 44 cheats broke no promise; the slowest evidence took 1,203 ms. It found these fault tests
weaker than they had been:

| change | what it no longer showed | since |
|---|---|---|
| d42e9e7: `rolling-restart` waited for the standby | A gap of 1,827 ms at full load | Restored, and [the system fixed](stopping.md) |
| 3396e5f: `TestNoStormOfEpochs` demanded no grant | Grants stopping for 20.9 s when every witness is slow | Restored, and [the system fixed](slow-witnesses.md) |
| 02214de: `TestMassExpiry` used silent links; 641881f: `TestLeaderIsNotBlamedForAnOutage` used unheard witnesses | Closed links; a hung majority | Both forms run |
| 02214de: each waiter's place is confirmed | A request passed before its receipt, once, under overload; the cause was never confirmed | Left. The promise says "certified receipt" |
| fd2f8ea: a short retention in the ledger's random tests | Fewer records lapsed | Each seed runs with a second retention |
| 641881f, 7ed4f26: other shares of faults in the random runs | Some faults are rarer | Left |
| d5a420c: the commit model's worker spans two of three shards | Two workers on all three, which did not fit in memory | Left |
| e047fd4: CI runs `e2e` apart | A healthy holder's lease beside 45 packages | [Reproduced](starved-holder.md), and left |
