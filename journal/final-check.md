# The final check

The check was made by a model that wrote none of the code or tests. It ran on separate machines at 6c73db9, found the faults
below, and ran again at 13c0804, which mends four of them. **No run broke P1 to P7.** The [first check](#the-first-check) had no such machines.

## What was found

| | finding | now |
|---|---|---|
| 1 | **A witness on an old disk took over a minute to rejoin,** where an empty one takes seconds. Under 100,000 batches behind it replayed the log, at about 870 batches a second against 700 new ones. With two in that state and the other three killed, one that returned did not restore service: 20.5 s without a grant. | It refills beyond 10,000 (83a662e). In the same plan both were good 5 and 7 s after starting. |
| 2 | Below that threshold a witness still gains slowly: it took 8 s to make up for 4 s away. If two others fail meanwhile, grants wait for it: 2.1 and 1.8 s. `status` does not count on a witness that lags. | It [catches up faster](catching-up.md), as measured on one machine. Grants still wait for its replay. |
| 3 | **`late-writes` beside busy clients earns only a report,** in 0.15 to 0.7 s, and no finding in 5 s: four runs of four. The cheat keeps the lead. `drill lies` gets its finding with six added clients that only read or only write. Probably the busy clients' frames, late behind their own writes, outvote those; that was not confirmed. | Clients now take [detours](lateness.md) through the witnesses (70cc41b). These runs were not repeated. |
| 4 | After 0e3e266, a censored client with one request, in an idle shard, got its finding after 2.22 s if its last round had been slow; before, after 1.36 s. This is from the simulator. | 1.92 s (5727d32), held by `TestSlowRoundsDoNotPutOffAFinding`. |
| 5 | `drill lies` stopped on "address already in use", on a host whose outgoing ports start at 16384. | Local clusters stay below that (c95d677). |
| 6 | No test failed if a witness took a batch of another epoch in the middle of a replay. The guard in `urgent` was right, and nothing held it. | `TestNoOpeningInterruptsAReplay` (a6bbc1c) fails without the epoch guard, and when `urgent` takes every message. It calls `urgent` alone and stages no replay. |
| 7 | A witness dropped a last batch that fails its replay without a word. | It logs that (afc16a7). |

## A second record and checker

The drill's checker should not be the only word. `scripts/secondcheck` in bd2fac7 shares no code with it, and uses the public API. It ran on
two machines, each with 8 sessions and 64 workers and leases of 1 and 5 s, on the same 2,000 records, of which 16 are hot. It reads, transfers among
up to four records, repeats `Once` ids, holds past a lease, and abandons calls and commits. Every value names the job that wrote it, and
at the end all records are read. Times from different machines must differ by 100 ms to count.

| promise | what it demands |
|---|---|
| P1 | No conflicting grants overlap, from `Acquire`'s return to the last moment at which `Lost` was seen open. |
| P2 | Each acknowledged write is read later. Each grant has the value and version of the last saved write with a lower token. |
| P3 | Tokens are distinct. Conflicting grants come in token order. No request has a lower token than one granted before it was sent. |
| P4 | The cheat's charge is in `evidence list` within 2 s of its first lie, and `verify` accepts every piece. A script polled for this. |
| P5 | Nothing sent after a quorum was lost is granted or committed before it is back. |
| P6 | A transfer is read in all its records or in none, and in none after an error other than `ErrUnknownOutcome`. A `Once` id is saved once, and refused only if saved. The balances add up. |
| P7 | `evidence list` has no proof or finding against a coordinator that was not told to cheat. |

It caught each of twelve faults planted in a true record, one for each rule of P1 to P3, P5 and P6. It had two faults of its own. One
plant was at first no fault at all. And in the first two runs **its check of P5 was empty**, since every worker was already waiting when an
outage began. From then on it also sent a read every 20 ms, and 2,721 requests were sent during marked outages.

## Runs on separate machines

Each plan hit two clusters at once, of one shard and of two. A cluster had five witness machines with 6 cores, and three coordinators
and two client machines with 8. They were virtual AMD EPYC machines whose traffic passes through tunnels, about 3 ms a round trip. Each client
machine ran `drill faults --profile --rate 60000` beside the second client, which gives about 115,000 grants a second between faults.
A power loss drops unsynced writes. These are all the runs. Pairs are for one shard and for two.

| plan | commit | seconds | grants, drill | grants, second client | violations | longest gap, s |
|---|---|---|---|---|---|---|
| power | 6c73db9 | 180 | 14,049,313; 17,673,355 | 273,847; 310,087 | 0, but see below | 20.5; 6.0 |
| network | 6c73db9 | 175 | 18,038,914; 17,760,566 | 273,948; 273,747 | 0 | 8.1; 7.6 |
| false roots | 6c73db9 | 85 | 8,273,315; 8,740,254 | 155,118; 173,550 | 0 | 5.3; 3.3 |
| stopping and replacing | 6c73db9 | 215 | 23,492,769; 23,149,513 | 395,533; 489,630 | 0 | 4.3; 4.3 |
| power | 13c0804 | 195 | 17,902,280; 19,479,440 | 337,095; 375,345 | 0 | 8.5; 5.4 |
| random | 13c0804 | 150 | 15,567,034; 15,468,202 | 244,437; 285,836 | 0 | 5.2; 3.7 |
| false roots | 13c0804 | 38 | 3,816,710; 4,041,023 | 68,612; 89,602 | 0 | 3.5; 2.0 |

The longest gaps include the outages themselves. The drill's failed calls were all `ErrLost`, from outages near or beyond the 5 s lease, except
in the first run. No node crashed. Honest coordinators got `void-receipt` and `overtaken` reports, and nothing more.

- **Power.** Witnesses lost power singly, in twos and threes, and five times all at once: with and without markers, with all coordinators, with two old
  disks, and twice within 2 s. Coordinators lost power singly and two at once. A witness's and a coordinator's disks were emptied. Three witnesses were
  killed and one brought back, and then the leader was killed.
- **The first power run did not finish, by the check's own mistake.** Its script copied the old disks back without a sync, and the last power loss emptied
  two witnesses' keys. The shard rightly stayed shut until they were restored, over two minutes later, and the drill then read everything back. The second client had
  given up, so its checker flagged 1,796 acknowledged writes that nobody had read. Each was the last grant on its record.
- **Network.** Two and then three witnesses were cut off, and the cluster was split with a coordinator and a client on each side. Three cuts were one-way. The leader, three
  witnesses and a client machine were paused. Then witnesses sent with 10 ms of delay, and 1% of packets lost, reordered and repeated, while nodes failed.
- **False roots.** A witness syncs a batch while it replays it, so a false one is on its disk for about a millisecond. A build for this plan waited 20 s there. Three times a
  coordinator signed a false root, and all five witnesses lost power with it synced. All started again without it. Two more losses of power met the ordinary build.
  Every coordinator cheated, so that run says nothing about P7. The second run had two false roots, and each witness logged dropping both.
- **Stopping and replacing.** Every node got SIGTERM in turn, and then all witnesses at once. Three witnesses were cut off, and three paused. A witness's machine
  was destroyed, and a new one with only its key was good 11 and 12 s after it started. Two others were then killed.
- **Random.** 22 faults of those kinds were drawn, 1.5 to 4.5 s apart. Three were losses of power at all five witnesses.

### Cheats

Each of the 44 cheats had a fresh cluster on those machines, under the same load for 11 s: half with one shard, and half with two. Times are
from the first lie until the expected charge was listed on another machine.

| run | commit | strongest evidence within 2 s | median | slowest | grants | violations |
|---|---|---|---|---|---|---|
| separate machines | 6c73db9 | 43 of 44 | 104 ms | 1,512 ms | 56,843,302 | 0 |
| the same | 13c0804 | 43 of 44 | 87 ms | 1,702 ms | 56,908,661 | 0 |
| `late-writes`, with one worker in each session of the second client | 6c73db9 | 0 of 2 | | | 2,281,847 | 0 |
| `drill lies` on 8 cores | 6c73db9 | stopped after 2: finding 5 | | | | |
| the same, in a network namespace with the usual ports | 6c73db9 | 44 of 44 | 44 ms | 1,156 ms | 217,390 | 0 |
| `drill lies` on 8 cores | 13c0804 | 44 of 44 | 40 ms | 1,126 ms | 210,161 | 0 |

The one that fell short is `late-writes`: finding 3. The 1,512 ms are `hide-expiry`, whose victim was paused for all but 64 ms of them. The 1,702 ms are
`withhold-expiry`, which took 784 ms the first time. No call of the drill failed, no gap was over 225 ms, and no honest coordinator had a proof or a finding against it.
With `--profile` the drill calls any new proof a violation of P7; those against the cheat are not counted here.

### Not tested

- The load had up to about 600,000 records, not 3 million, and no burst to 400,000 a second. A node with more to load restarts more slowly.
- P5 was checked only in the plan for stopping and the second power run, where the outages were marked and reads sent during them.
- The cheating coordinator takes no messages in the middle of a cut. Only the other plans ran that code.
- Wrong clocks and slow or full disks were [last met](separate-machines.md) at earlier commits. No 4 KiB block was ever half written.
- The plans for the network and for stopping were not repeated at 13c0804, apart from what the random one drew.

## Reading the changes

The newest code was read for safety: syncing a batch during its replay, messages taken in the middle of one, screening and signing on the links, stopping, spares, and
the signature tables. No fault was found. Eight faults were then planted in it. Tests caught seven, and the eighth is finding 6.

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

Every test that `docs/promises.md` names exists. They were not each shown to fail.

## The first check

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
