# Gateways: frames without signatures

With every frame signed, checking signatures took 58% of the leader's time and 40% of a witness's, on separate machines with 25,000 clients. Nearly all of those frames only asked for a lock or released one.
[The study](models-of-gateways.md) had chosen secrets in place of signatures for them, over trusted gateways and MACs. This entry says how that was built, and where it departs from the study.

## Where the latches go

| option | for | against |
|---|---|---|
| a flag on each operation | A latch is beside its request. | Every reader of operations changes, with the fast one that direct clients use, and old logs would need the flag refused. |
| **a list in the frame's head** | No reader of operations changes. | The ledger must count off the operations that take a token. |

A request in the ledger fills exactly three cache lines, so a latch there would have cost direct clients a fourth. Latches are in a list for each session, which only grows until most of it is stale.
An undo then needs only the old length. A stale latch changes no answer, because a release of an ended request is answered before its secret counts. Otherwise a node that had loaded a checkpoint would disagree with one that had not.

A frame with more than 63 tokens is signed and has none. By then they cost more than the signature.

## Four holes that the model could not show

The model has one worker, whose frames all reach the log or do not. Reading the code against it found these.

- **A gateway could take the signature off the frame that a worker signs every 3 s.** Its renewals would then stop counting, and the client would take itself for evicted, for good. So the layout says whether a frame may be unsigned, and the digest covers the layout.
- **A copy of the profile could have sent unsigned frames through an honest gateway,** which knows a link only by its enrolled key. That would have ended the session and had the gateway reported.
  Replaying the worker's signed frames proves nothing, since they are in the log. So the frame that names a gateway also signs the number of its link. A signature in the greeting would have done too, but would have been checked in the gateway's one thread, thousands at a time when another gateway dies.
- **A worker might never learn of a forgery.** The forger keeps the delivery, and to every other gateway the worker's frames look like repeats. So the ledger remembers a session's last signed frame.
  A frame that needs a signature, and whose place an unsigned one has taken, shows the forgery. Every move makes such a frame.
- **The leader could have had a write skipped,** by holding the log's age back and then letting it catch up by 10 s. The 10 s therefore count from the signed frame's own send time, if that is later.

A session that is not vouched for has its unsigned frames skipped, where the study refused their requests. The worker then signs them and sends them again, so no call fails.
The study's 10 s also counted from any signed frame, which [a gateway can keep back](bugs/gateway-prolongs-dead-holder.md).

An unsigned frame may name no `Once` id, so every attempt in a job's exhibit is the worker's own. An exhibit's part may list frames from earlier parts, up to the signed one that covers their timing. Whole parts would each have needed a certificate.

## What the lying gateway showed

`liar/forgeries.go` has one cheat for each counterexample that needs unsigned frames, and the random lying gateway now picks among them too. None broke a promise.
Eight mutants show that the tests would notice: each takes one safeguard out, and is caught.

## The leader's link

The study's frames named their session by a number, and left out the key and the digest before. That is about 85 bytes a frame against 205, by arithmetic. But only the ledger could then work out a digest, in its one thread, and every tool that reads a log would need a ledger.
So a light frame is whole but for its signature.

Bytes did matter. On separate machines the leader's link of 250 MB/s was full at 73,000 grants a second. It sent 3,300 bytes a grant, of which 2,100 were the five copies of each batch.

| option | the batch's bytes that are left | what it costs |
|---|---|---|
| the study's short frames | about 40% | see above |
| leave out a bundle once a witness has said that it has it | few nearby, and all for a distant witness | 20,000 more messages a second |
| **leave out every bundle** | almost none | a round trip for a witness that lacks one |

The study had postponed the last, because a wrong guess costs everybody a long round trip. But a relay leaves with the leader's copy and has one hop less, so the guess is wrong only in a race or a fault.
A witness waits 5 ms for the race. After a fault it asks, and is sent whole batches for a time that doubles while the fault lasts.

## Overload

Nothing can pass a bundle that has left, and a gateway kept 2 MiB of them in flight. So in an overload a renewal waited behind a frame from every worker, and so did a plea.
Requests now wait in the gateway, behind a window of what the cluster has lately certified in half a second. Frames that ask for nothing pass them, and so do all frames of a worker that pleads.

A window of 150 ms was considered. On a starved machine a round can take longer than that however little is sent, and the window would then shrink to nothing.
Writes have a window of their own, as in a direct client, so that reads cannot keep one from the witnesses.

## Waits that the leader could prolong

A write could wait in a gateway in four ways, and the manual admitted that a leader could stretch each to 300 ms. A test of each failed.
All four end when the gateway learns that its own last frame is certified. So whenever something waits, the gateway sends an empty frame that the witnesses answer, one at a time.
That frame holds batches as a bundle does, or the leader could leave it out.

This broke one test, which had passed by luck. A gateway that hears no leader forgot that at each failover, and waited 300 ms again. The failovers had merely fallen outside the second that was measured.
