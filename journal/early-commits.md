# Early commits for `Update`

**The problem.** A contended record changed hands once a round. With witnesses 10 ms away that is at most 50 times a second, and the burst's hottest account needs 75.
`Apply` escapes this, but cannot run a bank's own logic. [The study and the models](models-of-early-commits.md) have the designs that lost, and the counterexample to each rule.
This entry is about building the winner: `Update` runs its function on the leader's receipt, and its commit applies only if the real grant had those values.

## What it gains

These are real processes on a quiet machine of 32 cores, with 3 million records, 25,000 workers on 16 clients, and reads by `Get`. Each figure is **one run of 5 s** after a second of warming up.
The version before was not timed on these workloads, so its figures are the study's simulated ones.

| | before, simulated | target | measured |
|---|---|---|---|
| hand-offs a second beside 120,000 grants, near witnesses | 258 | 450 | 681, on a trial build with the same pacing and 300,000 records |
| the same, 2 ms away | 150 | 450 | not timed |
| the same, 10 ms away | 51 | 450 | 651 |
| Zipf 0.8 at 120,000, 2 ms away: a transfer's p99 | 5.2 s | 40 ms | 28 ms |
| the burst, 10 ms away: a transfer's p99.9 | 4.6 s | 150 ms | **250 ms: missed** |

The burst is carried, at 398,000 a second, with a transfer's median at 60 ms and its p99 at 154. But a read, which is one round, has a median of 48 ms there, against 24 at 120,000.
So the round itself has doubled, and a usual transfer takes only 13 ms more than one. How much of the tail comes from the hottest accounts was not measured.

Three earlier series were worse.

- With the first pacing, 16 processes of two threads each, and a host that was taking 2.5 cores away, there were only 153 to 174 hand-offs at any distance. Zipf 0.8 needs 231, so its p99 was 1.7 s. The burst's p99 was 0.9 s.
- One cold client process did not carry the burst, and served 314,000 a second. At Zipf 0.8 its p99 was 197 ms, because it stalls for its first quarter of a second.
- With the clients in the process that runs the delaying proxies, 10 ms gave 418 hand-offs in place of 651. A function's turn then took 410 µs, against 130 without proxies.
  The likely cause is some 200 goroutines that sleep in system calls. `--processes 1` keeps them apart.

## Pacing gave the distance its hold back

I expected the receipts to be all of it. But a client spaces its frames, and the leader its batches, by a sixteenth of the round, and the leader waits longer once enough batches are in flight.
So a hand-off still took longer with far witnesses. A frame with an awaited early commit, and the batch that takes it, now pass those rules.

| hand-offs a second, one run each, with the proxies beside the clients | near | 10 ms away | the commit's wait for its batch at 10 ms |
|---|---|---|---|
| receipts alone | 597 | not timed | |
| the client sends at once | 629 | 300 | 700 µs |
| the leader also cuts after 450 µs | 628 | not timed | |
| it also ignores how many batches are in flight | 681 | 418 | 120 µs |

In the simulator, 10 ms went from 548 to about 700. Both ends stop hurrying once rounds spend over 10 ms in queues, since more batches would only add to the witnesses' work.

## Runs: only the part that delays nobody

The study's runs had three rules. Two of them keep a client's calls back for up to 250 ms, so that they draw adjacent tickets. That lets other clients get ahead, and no target needed it, so they were not built.
The third is free: a call that happens to have the next ticket runs on its predecessor's output. The shard checks that commit like any other.

| 50 writers, 10 ms away, three alternating runs on a busy machine | without | with |
|---|---|---|
| on 1 client | 436, 444, 567 | 1,911, 1,952, 2,050 |
| on 4 clients | 293, 301, 316 | 952, 980, 1,010 |
| on 16 clients | 287, 315, 334 | 327, 333, 350 |

With one client, each writer then waits only for its own certificate. The simulator gives about 9,000 a second for 200 writers on two clients.

## Choices

| question | chosen | rejected, and why |
|---|---|---|
| How a client asks for receipts | An unsigned flag beside a frame's MACs. | A verb would put a hint into the log and its checkpoints for ever. |
| What held locks pay | A flag that the ledger sets, and a counter that the leader reads once a batch. No receipt is sent, and a grant is no larger. This was not timed. | A pointer in each request would have moved every grant to the next size class. |
| Which receipts invite a commit | A message of its own, which the leader withholds while certificates are overdue. | The receipts of slow rounds are sent just when an outage begins. Each `Update` in one would have ended as `ErrUnknownOutcome`. |
| How often a call runs early | Once. | The rules allow twice. Only the few calls in flight at a failover would gain, and the client would need a loop. |
| A panic | The deferred call waits for the verdict, and recovers only if the values were false. | Recovering and panicking again would lose the stack. |
| When `WithMaxHold` starts | At the certified grant. | From the receipt, a lie could cost a waiter its place. |
| Leaving a receipt's bytes out of the certified delivery | Not built. | Checking receipts is 6% of a client's time at 120,000 grants a second. |

## The proof needed more than the model had

The model's proof is two parts with one place in a session's chain, each under a header's root. A liar had two ways round that.

- A delivery ties only its last part to a header, so the true part may come without one. A liar can also pad its receipt with empty parts. Each side of the proof is therefore a chain of parts.
- A certificate does not cover the header's signature, and a client does not check it. A liar can spoil it on every certified delivery. A witness now answers such a header with the true one,
  and a gateway that has passed on receipts refuses it. Accepting the certificate in its place was simpler, but the proof would then rest on the witnesses' word. The cheat `false-receipt-spoilt-header` plays this.

## Gateways

The leader keeps nothing for a carried session. It sends a gateway that asks the receipts of all its writers, and finds the earlier parts that each needs among the batches in flight.
A hand-off also waits for a bundle, so the simulator gives about 330 a second at 10 ms. That was not timed on real processes.

## Mistakes

- Receipts first went to any gateway that named the right session. Gateways had just been given prefixes, so one could have read another's workers' values. Certified parts and receipts now share one test of the link.
- A session ends a released request with no error, just as a committed one. I guarded two ways in which that could pass for success, and missed [a third](bugs/release-taken-for-early-commit.md).
  The simulator has its own copy of the caller's side, so about 3,000 random runs could not find it.
