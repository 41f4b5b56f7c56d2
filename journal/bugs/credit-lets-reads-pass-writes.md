# Credit let reads pass writes

Found by an independent review of what the journal and the manual admitted.

**How it shows.** By slowing its rounds, a leader can keep a client's writes of 512 bytes or more waiting in that client for seconds, while others' reads pass them.

**Cause.** Slow rounds shrink the client's credit, and the witnesses cannot protect a write that has not been sent. With writes of 100 bytes the read does not pass, unless so many wait that they fill the client's window: 3,000 did, and 200 did not.

**It is seen.** The worker's [record of an overtaking](rare-overtaking-unrecorded.md) counts from the call, so it shows the test's whole 2 s. A request for a lock that then joins a queue gets an upper bound.
A test checks both, and fails if the record counts from the frame.

**What failed.** We sent each write that had waited 500 ms regardless of credit, unless the client's own link was full. The read then passed none of 20 or 200 writes of 4 KB, but still passed 3,000.
And it brought back the storms that credit ended. These are 10 s of the load of `TestSmallWritesThatOverloadOneSharedLineCostNoEpoch`, with an honest leader and three seeds:

| a write waits for credit | failovers | writes saved, of 2,000 | delay records |
|---|---|---|---|
| as long as it takes | 0 | 627 to 643 | 0 |
| at most 500 ms | 6 | 74 to 158 | 5 |
| at most 900 ms | 4 to 6 | 115 to 146 | 5 to 10 |

**Not tried.** A client could give such a write to the witnesses alone, to keep until the link has room, since they [protect waiting relays](late-read-passes-a-queued-write.md). But its renewals would queue behind that frame, and a deadline could no longer remove it. Sending only the records' names can deadlock: two clients' waiting writes would each bar a frame that the other must follow.

**Fix.** A write that has waited for 750 ms asks for its locks without credit. That request is small, and the witnesses protect it. An `Apply` becomes such a request in its place in the outbox, and its session commits what the plan gives once it has the locks.
Workers behind agents accept that form of proof in one shard too. Commits still wait for credit, so a thin link carries no more values than before. If calls with as much time are already failing, the write is refused, since its commit would wait behind others that are too late.

| the requests for locks leave, under the load above | delay records | writes saved, of 2,000 |
|---|---|---|
| each after 500 ms, in a frame of its own | 1 | |
| together, four times a second | 0 | 401 |
| **from 500 ms with a frame that is leaving anyway, and else at 750** | 0 | 533 |

**Cost.** On a link that is too thin, about a sixth fewer long writes are saved, and they hold their records while their commits wait. Reads of other records no longer wait behind them: in one overload, nine times as many succeed.

**Tests.** `TestSlowRoundsLetNoReadPassWritesThatWaitForCredit` and `TestAnApplyThatHasWaitedForCreditEndsAsAnyOther`.
The test of the record relied on this bug for its overtaking. It is now `TestAReadThatPassesAWriteWhichWaitsInItsClientLeavesARecord`, and fills the window.

**Still open,** as `window-lets-reads-pass-writes`: a write behind thousands of its client's others waits for the window, which slow rounds can shrink to 64 writes. Letting those go too would remove the bound on the servers' queues.
`TestSlowRoundsLetNoReadPassWritesThatWaitForTheWindow` is expected to fail.
