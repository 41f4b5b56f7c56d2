# A crowd's first calls lost their grants

**Found by** CI, in the case of [the rolling restart](rolling-restart-redial-storm.md), before it had restarted anything.

**How it showed.** 7,500 clients began to post 1,200 transfers a second, to seven nodes that shared 4 cores. In about half of the runs, 126 to 511 calls got "the grant is lost". The idle holders kept their locks.

## Wrong guesses

- **Handshakes.** We had supposed that each client dials the witnesses for its first write. It does so when it opens. Each node had its 7,500 links before the first call, and no handshake is in the profile of those seconds.
- **Expiry.** We looked for locks that the witnesses had expired. There were none: the client gave up each of these grants by itself.

A private build counted each node's messages by kind, and had the client say why it lost a grant. That showed three causes.

## 1. A first call cost several times as much

Besides its own signature, a first frame has the owner's enrolment and its signer's [cosignature](../client-identity.md). The leader and all five witnesses checked both in the round, one by one, though MACs stood in for the frame's own.
Each witness then needed an X25519 secret for the second frame. Together that filled the four cores, and a queue began.

| change | gain |
|---|---|
| The enrolment is checked with a table, as the other signatures by a key of the cluster file are. | With the next two, a witness's time for the enrolment and the cosignature in 12 s fell from 1.08 s for 4,700 sessions to 0.22 s for 7,500, apart from the checks in batches. |
| From rules 5, a first frame's MAC is the XOR of the enrolled key's and the signer's. It stands in for both signatures, and one witness checks those later. The signer's secret was needed anyway. | No check of a cosignature in a witness's round. |
| The leader checks cosignatures in the same batch as frames. | Not timed alone. |
| X25519 is worked out on the Edwards curve, with the same result. | 66 µs in place of 87. |

Putting the cosignature off without the signer's MAC would have been simpler. But a leader with a copy of the profile could then have started a session under another's signer.

## 2. The queue tripled the load

A session knows of a crowd from the size of its last batch, and then waits 2 s for an answer. A new one has seen no batch. So after 300 ms it greeted five witnesses again, relayed its frames to them, repeated those to the leader and signed one more, and each witness answered twice and sent its part.
Witnesses did warn of a crowd, but only in the answer to that overdue relay. So every session paid once, which was all that it took. Transfers grew to 12 s, and after 15 s only 4,700 of the sessions had begun.

**Change.** Every greeting has the warning. It is also given once 128 sessions wait for the log, since by the time that 256 are overdue, most of a second's calls are.

| messages a second at one witness, while first calls take 2 to 4 s | before | after |
|---|---|---|
| greetings | 2,300 | 1,200 |
| overdue relays | 1,100 | under 20 |
| answers about the leader | 3,400 | 1,200 |
| parts | 1,000 | under 20 |

**A fault that this brought.** One first call then took 5.2 s while the others took one. We found the likely cause by reading, and staged it. The witnesses' offer of a first frame can be stamped before the leader has read the client's greeting, so the answer has nowhere to go, and only the next part brings it.
In a crowd, a session made its next frame only when it was overdue for the second time. One that has had no answer yet now does so the first time.

## 3. A grant came with no lease left

A lease counts from when its frame was made. The failed calls that we read had got their grants after 4.0 to 4.5 s, of the 4.5 for which a client trusts one. A crowd's frames are spaced, so the commit waited up to a second in the client, and by then could only be a release.
All 454 failures of two runs were such unsent commits. In about 2,950 more the lease ran out after the commit had left, and those succeeded.

| option | why not, or why |
|---|---|
| Let a commit pass the spacing when the lease is short | It would pass this test, whose callers commit at once. A caller that works under its lock would still lose it. |
| Hold the grant back for a renewal, as sessions behind gateways did | While every round takes 3 s, each renewal is as thin as the last. |
| **Hold it back, and ask for respites meanwhile** | Chosen. A respite passes no leader's queue. The grant goes to its caller once half of a respite's time is left. |

What a respite or a renewal proves is unchanged, so the model of respites is too. Only the moments of asking and of handing over have moved. Behind a gateway, a respite now ends the wait too.

## The restarts

With those changes no call failed, but on a crowded machine the restarts still had gaps of up to 582 ms. The cores were full: the restarted witness spent 0.45 of one on handshakes, and the rest was spread thin. Three more changes came from that profile. They were timed only together.

- Renewals and reports had no MACs, so all five witnesses checked each in the round. They are a third of this load's frames, since a client that calls every 6 s sends a report after most calls.
- A session that writes greeted all witnesses every 10 s, which for such a client was every second call. It now greets only those that it has lost, until it has made 32 frames.
- A witness checks the signatures of late offers in one batch.

In one run each, at a load average of about 90, the longest gap in the restarts fell from 582 to 228 ms, and the usual transfer from about 300 ms to 70.

## Results

The benchmark machine ran three copies of the whole case at once, three times, with a build that also notes every gap. None failed a call or lost a lock.

| the nodes' cores | the longest gap in the restarts, in ms | mean transfer in the first calls' worst second, in ms |
|---|---|---|
| 4, as in the case | 66, 76, 81, 92, 98 and 164 | 113 to 439 |
| 3 | 167, 181 and 191 | 440 to 613 |

Only one of the three client processes saw the 164 ms, so that pause was probably its own.

The unchanged case then passed six runs of six there on 30c19139, two at a time on 16 cores each. The host took 0.7, 0.2 and 0.01 cores.

**What is left.** On a crowded machine, whose host also took 5 to 9% of the cores, no run failed a call. But of five runs, three had a gap of 293 to 335 ms. One of those had more headroom for the collector.
Most long gaps came while the leader collected garbage, which under a crowd it does every 2 s, and on full cores for 400 to 1,000 ms. The headroom made collections rarer, 14 in place of 35, and no shorter, so we left it.
A link is about 60 objects to mark, and half of those are the parsed certificate that Go's TLS keeps.

At load averages of 140 to 290, with the whole case on 12 cores, none of 12 runs passed. In 11 the clients' own processes stood still for over a second, which the case takes as not set up.
A run with probes showed why: a process of 2,500 clients takes 1.4 to 2 s of processor time for one collection, and there has three threads, where 32 cores give it nine.
That run failed no call, though 5,500 transfers took about 2 s or more. The twelfth run ended with "another witness is unwell". Its logs were not kept, so its cause is unknown.

[stampede-on-two-cores](stampede-on-two-cores.md) and [wave-of-commands-fails](wave-of-commands-fails.md) fail as before, since there the clients lack the cores. So does the case of the overloaded gateway.

**Tests.** In the simulator, each of which failed without its change: `TestAGrantThatHasUsedUpItsLeaseWaitsForMore`, `TestAGrantWithAThinLeaseAndNoRespiteWaitsForARenewal`, `TestACrowdsFirstCallsAreNotRepeatedToNodesThatAreBehind` (11 sessions overdue in place of 400),
`TestACrowdsFirstCallsThatOvertookTheirGreetingsAreAnsweredOnceOverdue` and `TestAClientThatSeldomWritesCostsTheWitnessesOnlyItsRelays`. Also `TestOnlyBothKeysMACsStandInForACosignature` and `TestTheExchangeIsX25519`. The case is unchanged.

**Cost.** A grant that comes over 2 s late costs a round trip to the witnesses. A warned client notices a lost frame after 2 s in place of 300 ms. A renewal is about 90 bytes longer.
