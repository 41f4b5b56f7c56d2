# What a claim holds, and which delays are the bank's own

The provider could check an audit only by replaying the log, and so by reading every balance.

## What the file proves

| figure | options | choice |
|---|---|---|
| unserved seconds | Store the number, or the witnesses' statements. | It stores only the statements, so there is no number to disagree with them. |
| convictions | Enclose the evidence, name it on the signer's word, or have witnesses state it. | Evidence can hold values. Witnesses list the accusation in their statements, which proves it in 51 bytes each and gives it a signed date. |
| late replies | Enclose an [exhibit](audit.md) for each, or count them. | An exhibit names records, and a month can have millions. The counts are the signer's word, and the claim says so. |

A late reply first seemed to belong to the leader of the batch that stamped it. That charges every failover to the standby that ended it. It now goes to the coordinator that led when the call was made.

## What a maker gains by leaving statements out

Fewer statements never showed more in all. But a review found two figures that they could move, and a test that tries every choice of statements showed both.

- An outage went to the coordinator that most of the enclosed statements named. With three witnesses naming one and two the other, dropping two statements moved it. A name now needs a majority of all witnesses.
- A witness that has refilled states old convictions again, dated when it got them. With that statement and one old one, a conviction verified 31 days late, and so could be claimed twice.

| option for convictions | verdict |
|---|---|
| Take the earliest date in the majority. | Disks that are replaced in turn still make a late majority. |
| A majority must have seen it within the period. | Likewise, if they are replaced in one month. |
| **A majority of the epoch's own set must have seen it within a minute.** | Only a majority of empty disks at once could repeat it, which no promise survives. A conviction that spreads slowly is lost, and that doubt goes to the provider. |

## A gateway's delay

A worker's timing includes its gateway, which is the bank's own. So the audit charged the provider for a gateway that stalled or died.

| option | why not |
|---|---|
| The gateway states how long it kept each frame, and that is taken off. | A paused gateway does not know how long a frame lay in its socket, and a dead one states nothing. |
| A call takes as long as its bundle's round. | A leader can answer the bundle at once and keep the workers' replies back. It also says nothing of a grant that comes later. |
| A bundle is answered once each frame in it has its reply, as the first design had it. | It mends the first of those faults, and not the second. The gateway would have to match each reply to a frame. |
| **The gateway states when each batch's replies last came.** | This was built. It costs a few bytes for each batch. |

The audit knows in which batch each reply was made. So it times a call on the gateway's clock alone, from the bundle to that batch's replies, and takes the worker's time if that is less.
A worker's report passes through the gateway after the reply did, so the gateway's word is in the log by then.

After a worker has moved, its replies come anew, and nothing shows who lost the first ones. The call is then late only if its bundle was answered late.
I assumed that a gateway already reported that, as any session reports its arrivals. It did not, since its own replies are empty. The test of a failover behind a gateway found the call in doubt, and the gateway now lists its own replies too.

A call across shards is reported as one sum, and only the other shards' logs show what their gateways added. Counting each round by itself would count one slow call up to four times. So such a call is late only if its first round is.

## A worker's pause

This design has since been [replaced](burden-of-proof.md), and so has the audit's part in the last section.

A worker that is stopped with a call under way signs a long wait in good faith. It can know of a pause only by a timer that fires late, and not when the pause began. So it reports all the time since its last turn.

The first design stopped a call's clock at its first pause. One hiccup early in a long outage would then have excused the whole call, so the pause is taken off instead.
The session's existing timers showed only pauses of over 400 ms. One more timer, 25 ms after a frame, brings that to 50 ms, and a prompt reply comes before it fires.
A waiter in a queue has only its renewals, once a second. A finer timer would wake every waiter of a crowd, so that case stayed open.

In the simulator, one call at a time met a delay whose cause was known. Timed by the worker alone, 16 of the first 27 cases came out wrong. None does now.
