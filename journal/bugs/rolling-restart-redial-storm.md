# A rolling restart under thousands of clients cost every lock

Found by an independent test of outages.

**How it showed.** 7,500 clients, with seven nodes on 4 cores. Witnesses were restarted in turn, and all 300 holders lost their locks.

**Cause.** Every client dials each restarted witness. Up to 1,024 handshakes ran at once and kept the core's turn waiting, so frames became overdue, which made more clients dial.
Handshakes that took over 500 ms were ended, and their work was done again.

**Change.** A quarter of a node's cores compute handshakes, and the excess waits in the kernel's queue, where it uses up no grace.

| | runs that reached the restarts | with no lost lock | their gaps |
|---|---|---|---|
| before | 6 | 1 | 1.4 s |
| after | 7 | 4 | 0.6 to 2.0 s |

The machine had a load average of 70 to 230 on 32 cores. In the three misses after the change, other work had starved the nodes or the clients.

**Test.** `TestAWaveOfHandshakesTakesFewCores`. The case stays.

**Cost.** A node takes in a wave of new clients more slowly, and so a restarted witness may hear its peers later.

**Still open.** The gaps exceed the promised 500 ms. When the nodes got under 2.5 cores, rounds took seconds with no restart at all, and holders lost their locks:
that is what remains of the [storm of relays](relay-storm.md). Not tried: spreading the dials, having `--safe-to-stop` wait for the clients, and checking holders' renewals first.

## A second attempt

These runs had half of everything, 3,750 clients with the nodes on 2 cores, at a load average of 140 to 420.

**The first change had brought a fault of its own.** The kernel's queue grew longer than a dialler's 5 s, so a restarted witness computed handshakes for those who had left, and they dialled again.
Its peers and `status` stood in the same queue. After the second or third restart, no witness was safe to stop for 20 s, and `status` called the restarted one unreachable.

**Change.** A handshake that gets no turn within 500 ms is turned away before it has cost anything. Nodes and operators say what they are in their TLS hello, and have turns of their own.
A stranger who claims that gains only a place in that queue. Holders also have [respites](no-standby-loses-locks.md) now.

| with respites | restarts done, of five | locks lost, of 300 | failed calls | longest gap |
|---|---|---|---|---|
| before | 3; 3 | 0; 4 | 3; 0 | 1.1; 1.5 s |
| after | 5; 5 | 0; 6 | 16; 143 | 1.3; 4.3 s |

The later runs did more restarts, so their losses compare with nothing. Where we looked, a restarted witness was good 0.1 s after it had loaded.

**Test.** `TestAWaveOfWorkersKeepsNoNodeOutAndIsNotLeftWaiting`. The case now also measures the gap.

**Cost.** In a wave, a worker's dial can fail and must be repeated. Nodes of the earlier release wait among the workers.

**Left after that.** The gaps, the failed calls and a few locks. Each restart opens an epoch, which every node announces to every client; that is a guess at the gaps' cause.

## One witness at a time

A timeline showed the cause of the lost locks. `--safe-to-stop` let three restarts pass in 3 s, so clients lost a majority of their links and all dialled at once. Three witnesses then each spent a core on handshakes, out of four.

**Change.** With 500 sessions or more, no witness is safe to stop for 15 s after another has stopped or started. Clients that write dial it again within 10 s.
Counting its links would not do, since idle clients do not dial. Going by its uptime alone failed too: a witness that is not yet listening looked dead, and two restarts passed at once. So its peers say when they last heard it.

| one run each, at a load average of about 25 | locks lost, of 300 | longest gap | slowest call |
|---|---|---|---|
| before, with restarts from 5 s into the load | 20; 209 | over 3 s in the second | 19 s in the second |
| by uptime alone | 0 | 1.3 s | 6.7 s |
| after | 0 | 0.7 s | 3.6 s |

The later rows began 12 s into the load, so they are not a strict comparison. The clients' first calls alone fill the 4 cores for 6 s, and in three runs of ten took over a second each, before and after these changes.

**Test.** `TestNoWitnessIsSafeToStopWhileACrowdDialsAnother`. The case now waits out those first calls, and expects only the gap. Its control restarts none.

**Cost.** Under many clients a rolling restart takes 15 s for each witness.

**Still open.** The gap. The nodes use over 3 of their 4 cores before the restart, and the handshakes take the rest.

## The first calls

The original script restarts the first witness 5 s into the load. It still fails, and so can its control, which had mostly passed on the last release. The failed calls are grants that were lost before their commit, once rounds took most of a lease.
We suspected the [second greeting](crowded-is-not-final.md) before a client's first call, and timed both versions in turn on a machine that ran nothing else, with no restart:

| mean time of a transfer, in ms | last release | now |
|---|---|---|
| worst 2 s of the first calls, in three runs | 1,788; 37; 45 | 258; 182; 98 |
| the last 2 s | 42; 20; 18 | 71; 25; 28 |

The first pair ran while the host was short of processor time. So first calls cost more than they did, and the nodes use 3.3 of their 4 cores in either version. Beside other work, both versions failed calls with no restart at all.

## What the new epoch cost each client

A trace of one idle client in the simulator confirmed part of the earlier guess. The leader told it twice of the epoch that a restart opens, and it then took its link to that same leader for lost.
So its next write reached the witnesses first, and cost two greetings and one more signed frame. It now keeps the link, and the leader tells it once: `TestAWitnessThatRestartsCostsAnIdleClientOnlyOneMessageFromEachNode`.
[Polled links](../polled-links.md) help too. The handshakes remain, at about 0.7 ms each for the witness, of which a seventh is ours and the rest TLS and the kernel.

## What its case hid

The case failed CI with another symptom, which was [a bug of its own](lagging-witness-reads-its-backlog.md). The gaps remain after that fix: 0.7 to 1.0 s.

The case itself had two faults. It gave `--safe-to-stop` 20 s, as it had before the rule that 15 s must pass, so runs without the hang used 15 to 19 of them. In the longest, two witnesses had lately been 300 ms behind, and were rightly no spares.
Now the case fails after 20 s if a witness is not good, as in the hang. If all are, it waits 20 s more, and then judges the restarts that it has made.
It also took only the gap for this bug, though the known issue says that slower cores fail calls and cost locks, with or without a restart. With three spinning loops beside the nodes that happened in both runs, so the machine's speed decided whether CI passed.

## The announcement was the gap

A timeline with 1,900 clients and the nodes on one core put each restart's long gap, of 447 and 565 ms, right after the new epoch, and not among the handshakes. Six nodes each wrote to every client.

**Change.** When the same leader opens another epoch, a witness with over 256 links tells only gateways, and clients that are overdue or have asked in vain. The leader tells those that have sent a frame within 2 s.
A busy one then asks the witnesses, and sends its frames again. An idle one learns of the epoch with its next greeting, and sends nothing again for that.

A first form had a client resend on the leader's word alone. `TestClaimsOfNewEpochsPileUpNoFrames` refused that, since a leader could make it sign frames.

**Test.** `TestAWitnessThatRestartsTellsAnIdleCrowdNothingAndStallsNoReader`. Without the question to the witnesses, one of its reads takes 302 ms.

| the case, once each, side by side on a quiet machine | the three longest gaps | locks lost, calls failed |
|---|---|---|
| before | 1,130, 1,128 and 1,090 ms | none |
| after | 276, 275 and 273 ms | none |

The three load processes see the same gap, so those are one restart's. The next was 221 ms. **The target of 250 ms is still missed,** so the case now has that limit in place of 500.
A later run on another quiet machine had a gap of 533 ms. A lost lock or a failed call no longer counts as its symptom. Leases were not changed, since none was lost.

## A clean stop needs no epoch

A timeline with 1,920 clients and the nodes on one core again began each long gap with the new epoch: 204, 271, 790, 274 and 239 ms for five restarts. The core was full before, during and after it.
In the gap, a quarter of it went to handshakes and a fifth to frames' signatures. A change of epoch is a view change, a new-view batch, and then the two rounds of a transfer whose frames were void. On such a core each of those takes 50 ms.

So the epoch had to go. A resumed witness asked for it only because it had forgotten what it had echoed.

| option | why not, or why |
|---|---|
| Ask for the epoch once the handshakes are over | The gap would only move, and the witness would be no spare meanwhile. |
| Note each echo in the marker before it is sent | It would serve after a kill too, but adds a write to every round's path. |
| **Note the last echo's index when the process is told to stop** | Chosen. The next process echoes above it, on its tip. Rule 6 allows a witness that was only paused to do just that. |

**Change.** The model came first. It has the new step in its walks, and finds two certified rivals in 16 steps if the witness goes by its tip in place of its last echo.
The next process removes the index from the marker before it echoes, so a later kill still costs an epoch.

**A slip.** The first form took no proposal until it had fetched a batch, since only that told it that the epoch was open. A test of the echoes that could not be made to fail showed that.

**Tests.** `TestARollingRestartOfWitnessesOpensNoEpoch`, `TestAWitnessThatWasStoppedEchoesOnlyAboveItsLastEcho`, and the mutant "echo again where the last process did".

## "Another witness is unwell"

Beside other work, the case sometimes ended with that in place of its gap. We asked for the status twice a second during four restarts, once with the worker's profile, which the case uses, and once with the operator's.
The worker's called a healthy witness unreachable in 12 of 56 answers, with "too many handshakes are waiting". The operator's never did in 73. So `status` stood in the crowd's queue, and `--safe-to-stop` failed for as long as the wave lasted.
The manual runs it with the reader's profile, so this was the product's fault.

**Change.** `status` and the dashboard wait among the nodes' and operators' handshakes, whatever their profile. The checks that other commands make stay among the workers, since they come in waves themselves.

**Test.** `TestAWaveOfWorkersKeepsNoNodeOutAndIsNotLeftWaiting`.

## Closed

| | restarts | the longest gap | locks lost, calls failed |
|---|---|---|---|
| 7,500 clients and the nodes on 4 cores, on a quiet machine | 4 | under 100 ms | none |
| 1,920 clients and one core, on a busy one | 4; 5 | 185; 196 ms | none |
| the same, at a load average near 300 on 32 cores | 5 | 380 ms | 181 calls, and one before any restart |

The last row is nodes that get too little of a core, which is [another issue](stampede-on-two-cores.md). The case stays, and must now pass.

The first calls later failed CI by themselves, for [causes of their own](first-calls-lose-their-grants.md).

**What is left.** A witness that is killed still needs an epoch, and under such a crowd that leaves the earlier gap.

## Open again, for the gap alone

Once the first calls were mended, the case passed 15 runs of 15 on a quiet machine. On a busier host it had gaps of 293 to 335 ms in three runs of five, beside other load.
It then had one of 326 ms in a run of CI there, with only some short commands beside its first minute. No call failed in any of those, and no lock was lost. Most such gaps that we traced met [a collection in the leader](first-calls-lose-their-grants.md#results), and we have no cure for that.

Two more runs, side by side and with nothing else running, had gaps of 291 and 311 ms while the host took nine cores.

So calling it fixed was wrong. The mark is off, and the known issue is back. The load, the limit of 250 ms and the symptom are unchanged. A longer gap is now an expected failure, and so no longer fails CI. A failed call or a lost lock still does.
