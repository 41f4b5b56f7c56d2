# Gateways: bundles, bulks and the nodes' side

Each direct client costs every node a link, so thousands of clients could not carry the main job. [The study](models-of-gateways.md) chose untrusted gateways.
This entry says how the nodes take their bundles, and where that departs from the study. [Another](gateways.md) covers the gateway itself.

## A bulk is compressed deliveries

The study had the leader sign one message for each gateway, from which the gateway cuts proofs. A worker would then hold no signed delivery, and would need a new kind of proof.
That proof could not cover a stale value or a false certificate, since neither is under the header's root.

| option | bytes from the leader for each grant | what a worker can prove |
|---|---|---|
| whole deliveries on the gateway's link | 1,334 | all that it can on a link of its own |
| parts and the missing tree nodes, signed as one message | about 370, by arithmetic | only what is under the root |
| **signed deliveries, with what they share sent once** | 420 | all that it can on a link of its own |

The measured figures are for 97 of a batch's 400 sessions, from `TestABulkGivesEachDeliveryAsItsLeaderSignedIt`. The header, certificate and signature travel once, and each path leaves out the top that it shares with the one before.
Decoding rebuilds the tree that the leader signed. So the gateway checks one signature and parses no part, and the worker's checks and both verifiers needed no new proof.
The price is that the leader and the gateway each hash every delivery whole, beside their cores.
Since the gateway reads no part, a leader that lied only to workers with no route to the witnesses kept its place. So a worker returns a false delivery to its gateway, which checks it and hands on the proof.

The leader keeps nothing for each carried session. A part says in which batch the one before it was, and a link has had every bulk from some batch on. If the earlier part is older than that, all unacknowledged parts go.
Sending them always would have repeated large values. A table of sessions for each link would have had to be sent again after every failover.

## A bundle has a layout of its own

The study made `carry` a verb. But operations that do not decode are legal in a log, so whether an old frame is a bundle would have depended on the rules, and so would a proof of forgery.
No old log has the new layout. It also lets a link's own goroutine parse and hash the carried frames, and makes a malformed bundle fail to decode, so that no rule has to skip one.

The replay admits twice: first the body's frames, and then those together with the carried ones. With one pass, a carried frame could displace the bundle that carried it.
An honest leader, which drops skipped frames from its body, would then have signed a root that no witness reaches.

## Who checks a signature

| keys that sign | µs a signature, in lots of 48 |
|---|---|
| 16 | 11 |
| 2,000, while their tables are being built | 25 |
| 25,000 | 19 |

These are from `BenchmarkCrowd`, in one run on a busy machine. At 130,000 frames a second, one check of each takes 2.5 cores, so five witnesses cannot all make it.
Workers' MACs therefore pass through the gateway, at 80 bytes a frame, and one witness checks the signatures after the round, as for direct clients. A gateway's own MAC could not stand in for them, since it is not trusted.

The leader checks a bundle's frames in jobs, four at a time for each link, and not as the link is read. A link's one goroutine could check only about 50,000 a second.
The core must also know that a bundle has come while it is checked, or it asks the witnesses for a copy.

Under overload each witness spent about half as much on signatures as the leader, where a fifth was expected, probably because one that is late for its turn makes the others check too.
"Let a witness check a crowd's signatures on several threads" was meant to prevent that. It broke the staging of two tests of false signatures, and its gain was never measured, so it was taken out.

## When a bundle is offered whole

The study sends the whole bundle after the tolerance. Under load most bundles wait that long for a batch, so the leader would get five more copies of nearly everything.
A witness now sends it whole when the leader asks, when a batch passes it with a frame that was sent later, or after 250 ms. A leader that is merely slow does neither of the first two, and one that gains by delay does the second.

A witness checks the frames in a bundle only after 20 ms, beside its core, and blames nobody until it has, or the log has the same bundle.

## What the lying gateway found

`liar/gateway.go` drops, repeats, misdirects and garbles messages at random. Its first 300 runs found three faults.

- **A worker could be made to cite any batch.** The gateway's greeting had a position and its certificate, but a certificate covers only the position's hash. One garbled byte of the index ended an `Apply` as invalid.
  A well-chosen index would have let it run after its `Once` id had lapsed, which is the model's job that is paid twice. The greeting now has the whole header.
- **A gateway's word could end a call as denied,** which tells a program that its key is revoked. The error is now `ErrUnavailable`, and quotes the gateway.
- **A report about a gateway stopped the witness that kept it,** which looked for the accused among the coordinators.

One guess was wrong. A worker seemed to be kept from going direct by a gateway that it had caught, and got a timer against that. The test had never delivered its lie, and passed without the timer once it did.

The model's other counterexamples need [unsigned frames](unsigned-frames.md), which came later. Those that apply without them have tests in `liar/gateway_test.go` and `ledger/bundles_test.go`.

## What a second reading found

Random lies seldom make sense, so the code was then read against each thing that a gateway can say.

| a gateway sends | what the worker does with it |
|---|---|
| `Lead` and its flags, `Response`, `Custody`, `FetchPortion`, a receipt | It ignores them. |
| a certified `Delivery`, with its times | It checks the certificate and its own chain of parts. The times are signed. |
| a witness's `Delivery`, perhaps with no parts | It joins these, and then checks them likewise. |
| `Respite`, `HandOver` | It checks the witness's MAC, or the stop's certificate. |
| `Welcome` | It checks the certificate, of which an old one only makes its calls fail sooner. It takes the name on trust. |
| `Skipped` | It sends again, or ends its session. Every write that it has sent is then unknown. |
| `Rejoined` | It sends an empty frame, ten times a second at most. |

None of them gave a wrong answer. But the reading found these faults, and each has a test that failed first, most in `liar/carried_test.go`.

| fault | fix |
|---|---|
| A frame of the largest size made a bundle that no node could decode. The gateway sent it for ever, and served nobody. | The gateway hangs up on its sender. |
| So did a first frame that passed its check just before a new cluster file ended its enrolment. | After a change, the core checks first frames again. |
| A revoked gateway could ask the leader for another's bulks, and read every value in them. | The leader sends a revoked key none. |
| Only one witness sends a large reply. The others' countersignatures named no session, so the gateway took them for its own. The worker never got its grant, and the gateway refused true deliveries. | `Seconded` names the session. |
| A leader that stamped bundles but did not answer filled the gateway's pipeline, and reads passed the writes behind it. | A write may leave in up to 256 unanswered bundles. |
| It could do the same by leaving a knock unanswered. | The witnesses answer a knock that a write waits behind, as for a direct client. |
| A gateway that carried nothing kept its workers from their spare, by a new name in each greeting, or by greeting them as they left. | A new name on one link is a lie. A worker returns only once the frames that it moved with are certified. |
| Two unsigned deliveries with 50,000 signers each kept a worker's core busy for over 2 s, in which no holder would hear of a loss. The time grows with the square. | Such a delivery must have one signer. |

Two more were fixed later: [a stranger's replies](bugs/stranger-fills-gateways-link.md) and [frames that are kept back](bugs/gateway-prolongs-dead-holder.md).

## Left out

A bundle with a false frame leaves no piece of evidence against its gateway. Nodes hang up, and the leader logs the key. A proof would need the gateway's first frame, which ties the bundle's signer to that key, and witnesses do not keep it.
