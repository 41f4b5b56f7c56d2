# Early commits and all shards at once: the study and the models

Both have since been built: see [early commits](early-commits.md). The rules are in [models/early](../models/early/rules.md), with the state counts. `go test ./models/early/... -v` prints each counterexample in full.

**The problem.** A contended record changes hands once a round. With witnesses 10 ms away that is about 50 times a second, and the burst's hottest account needs 75.
A transfer across k shards takes k + 2 rounds.

## What the study found

These figures are simulated, with costs fitted to release 0.3.0 and one seed. The simulation gave 258 hand-offs a second where the product had 255. Nothing here was timed on real processes.

| design | hand-offs a second, with witnesses 0.2, 2 and 10 ms away | burst's p99.9 at 10 ms, reading by `Get` | verdict |
|---|---|---|---|
| Certified grants, as built | 258, 150, 51 | 4.6 s | |
| **Early commits** | 516, 524, 464 | 42 ms | Build them. The leader must be beside the workers: with both 10 ms away it is 82 hand-offs. |
| Runs alone, in which a client passes values among its own calls | 813, 463, 160 | 565 ms | They need few clients. With 256 in place of 16, a burst at Zipf 0.8 is 3 to 6 s behind. |
| Early commits and runs | 1,617, 1,635, 1,442 | 40 ms | Only for a record with over 400 writes a second. |
| Forecasts, in which the leader passes values on outside any batch | 1,175, 1,204, 1,224 | 42 ms | Lost. An honest forecast can be wrong, so a false one proves nothing. |

Plain `Acquire` has no cure, since its caller may act outside. Starting a writer on the readers' signed releases left seconds of backlog, and grants without a majority.
Reading by `Get` in place of shared holds costs nothing to build, and took the burst's p99.9 from 3.3 s to 14 ms with near witnesses.

The study also tried to shorten the round, which was 19.1 ms with witnesses 10 ms away.

| design | round, ms | verdict |
|---|---|---|
| Replay beside the echo | 19.0 | No gain. |
| Sync beside the echo | | Unsafe. A and C certify x while B has synced a rival. A reboots and C loses its disk, and nothing tells x from the rival. |
| No sync | 18.9 | A power cut would undo certified grants. |
| Votes straight to clients | 18.4 | No rule changes. It gains 5.6 ms for a client that is 10 ms from the leader. |
| Four votes of five, with no echo | 14.1 | No gain with two sites far or down, and proofs pass 2 KiB. |
| A fixed lane of f+1 fast witnesses | 14.3 | No violation in 442 million states, once two missing rules were added. It changes view changes and both verifiers, so it was put off. |

Moving slots between shards passed 484,066 states, and was put off for its estimated 3,500 lines. The models of the lane and of slots are not kept here.

The study's model of early commits had no ids, and passed 17.0 million states, runs included. Its model of all shards at once had no ids and no second attempt, and passed 899,243,
with three shards and a buggy worker. There, pins that waited in place of trying deadlocked in 7 steps.

## What ids changed

The study's rules held as far as they went. But a client does more with a delivery than run a function, and each of those things must wait for the certificate.

| without | steps | what happens |
|---|---|---|
| **keeping a receipt from moving the terms** (E2) | 11 | A receipt shows a paid id as free. The call loses its session, the id is forgotten, and the retry pays twice. The client moves the terms on every certified grant, so this is easy to build by mistake. |
| holding back "spent"; "too old" (E2) | 2; 6 | An unpaid job is acknowledged. A job is paid after it was called too old. |
| keeping frames until they are certified (E2) | 3 | A failover loses the request, and the call hangs. |
| the id in the hash of a commit with no writes (E3) | 11 | A job that was called off, or paid, gets its function's error in place of that answer. |
| `stale` before other refusals (E4) | 11 | A false receipt turns "called off" into "invalid". |
| a new number after a refusal (E6) | 9 | The old commit's "not open" is taken for the new one's, so a saved call reports failure. |
| the unknown outcome; the need for an id (E6) | 5; 9 | A saved call reports failure. A job is saved twice. |
| queueing behind the id's ticket | 7 | An early commit is saved after its call-off was too old. |
| a certified home session (X1) | 8 | The home has nowhere to keep its bar, and half a transfer is saved. |
| dropping a released pin's grant (X2) | 10 | The home commits for a pin that has gone. |
| judging the second pin's id afresh (X2) | 18 | A rival pays between the two pins, the id is forgotten, and the job is paid again. |
| barring only the named pin (X3) | 11 | The first pin's orphan has the second attempt refused. |
| a pin's ticket deferring "too old" (X4) | 8 | A transfer commits after its call-off was too old. |
| an early commit waiting behind a pin (X4) | 8 | Its values match, but they lack a decided transfer. |

The study had `commit-if` cite a batch within a minute, lest a held commit outlast its id. The model has no such window and finds no violation, because the ledger now judges an id when it draws the ticket.

## The study's counterexamples, found again

| without | steps | what happens |
|---|---|---|
| content; version; shared claims in the hash (E3) | 8; 4; 4 | A write rests on values that were never granted. |
| holding all tickets (E4) | 6 | The values match, and the write passes an earlier request. |
| keeping the place (E4) | 6 | One false receipt sends a waiter to the back. |
| holding back an error; a success (E5, E6) | 2; 3 | A forged balance reaches the caller as "no funds". An unsaved write is acknowledged. |
| the limit of two runs (E7) | 13 | The leader keeps a function running. |
| the chain; the epoch (E2); the proof (E8) | 4 each | The leader lies under an unused index, `seq` or epoch, and keeps the lead. The proof of a fork misses this. |
| one epoch in the proof (E8) | 6 | An honest failover convicts. |
| E10, for `Acquire`; across shards | 2; 4 | A caller gets a value that was never granted. A home commits without its pin. |
| releasing the pins (X2) | 4 | Two transfers deadlock. |
| barring a request not yet made (X3) | 8 | Half a transfer is saved. |
