# Gateways: the study and the models

The rules are in [models/gateway](../models/gateway/rules.md), with the state counts. `go test ./models/gateway/... -v` prints each counterexample in full.

**The problem.** Each client costs the leader its own frames, links and signatures, so 25,000 workers are carried only when they share a few clients.

## What the study found

The prototypes ran on 15 cores of one busy machine, with real signatures and no faults. Cells are medians of three runs of 5 s, for 25,000 clients at 120,000 grants a second. No p99 is proved.

| design | cores: leader, witness | transfer's p50 and p99, ms | verdict |
|---|---|---|---|
| Witnesses as the clients' front door | 1.8, 3.1 | 25, 61 | It is cheaper on one machine, but doubles a round's long hops and rules out early commits. By arithmetic it loses once witnesses are 1 to 2.5 ms away. |
| **Untrusted gateways, with secrets** | 2.7, 2.1 | 39, 78 | Chosen, narrowly. Each gateway takes 1.6 cores more. |
| The same with every frame signed (one run, with lighter real load) | 4.7, 4.0 | 91, 237 | A whole first step, at twice the cost. |
| Trusted gateways (two runs) | 2.3, 1.8 | 37, 76 and 40, 81 | One gateway's key could release its workers' locks and forge their writes. |
| MACs in place of secrets | not built | | The leader cannot check them, so one false MAC voids an honest batch. |
| A gateway on each host | 4.8 at the leader for 100 (one run) | | Run 4 to 16 as a shared tier. |
| Batches that only name bundles | not built | | A wrong guess costs everybody a long round trip. |
| A plain proxy | not built | | It is far simpler, but can forge any worker's write, and its crash loses all their locks. |

Neither of the first two designs carried the burst of 400,000 dependably, because one thread runs the lock rules. A gateway can hold a write for 300 ms before any witness has it, so the provider must never run one.

## The first frame that finds no room

The study left this open. Witnesses stop holding batches once the log takes a bundle, so a frame that the replay skips is dropped with no stall and no record.

| rule for a carried first frame | result |
|---|---|
| It may have requests, as a direct one may unless a witness has warned of little room. | 4 steps: the leader stamps the bundle when the key has no room, and the write is gone. A warning cannot help, since room may run out after it. |
| It is a knock, and a skip is silent. | 3 steps: the worker waits for ever. |
| It is a knock, a skip is reported, and requests wait for the knock's part. | **My first answer, and wrong.** 12 steps: the worker moves before that part. The new gateway's bundle finds no room, so the move is skipped too, and the old one's then starts the session. The next write comes from a gateway that the log has never heard named. |
| **Requests also wait for those moves.** | No violation. It costs a round when a session starts. |

## Failover

A failover needs no rule of its own, provided that nobody acts on a batch before it is certified.

| without | steps | what happens |
|---|---|---|
| going by certified parts alone (13) | 10 | The worker moves without a frame that a failover then undoes, and its write is out of turn. |
| sending an undone bundle again (1) | 4 | The worker waits for ever, since a failover moves nobody. |
| closing links when the gateway's session ends (1) | 10 | The gateway goes on in a session that no worker has named, and every unsigned frame is skipped. |

## The study's counterexamples, found again

The model of locks is the study's, written again on the shared search. Both reach exactly 10,125,188 states with a stranger's key, and 123,621,720 with the named gateway's.
The study also passed 155,402,762 states for 4 frames and 1 forgery, which was not run again.

| without | steps | what happens |
|---|---|---|
| chained bundles (1); resending; signing those frames (15) | 11; 11; 10 | The log takes a bundle whose write is out of turn. |
| frames' numbers (4) | 3 | A write that goes through two gateways is saved twice. |
| whole signed frames (5); rule 16 | 4; 2 | An honest party is accused. |
| naming (6); unique numbers (7) | 1; 1 | Another gateway's key, or a late bundle, ends the session. |
| the list of verbs (8) | 1 | A forged write is saved. |
| secrets; one for each request (9) | 4; 6 | The gateway releases a trusted lock. |
| rising numbers (9); the digest (13) | 5; 4 | The gateway puts in its own latch. |
| the nonce (10) | 3 | The gateway guesses a renewal and has it stamped early, so an answer is older than its call. This broke the study's first rules. |
| the 10 s (11); fresh pleas (14) | 5; 10 | A dead worker's locks do not expire. |
| acknowledgements as hints (13); the respite's MAC (14) | 8; 8 | The worker trusts an expired grant. |
