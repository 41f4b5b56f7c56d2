# Credit lets reads pass writes (open)

Found by an independent review of what the journal and the manual admitted.

**How it shows.** By slowing its rounds, a leader can keep a client's writes of 512 bytes or more waiting in that client for seconds, while others' reads pass them.

**Cause.** Slow rounds shrink the client's credit, and the witnesses cannot protect a write that has not been sent. With writes of 100 bytes the read does not pass, unless so many wait that they fill the client's window: 3,000 did, and 200 did not.

**It is seen.** The worker's [record of an overtaking](rare-overtaking-unrecorded.md) counts from the call, so it shows the test's whole 2 s. A request for a lock that then joins a queue gets an upper bound.
`TestAReadThatPassesAWriteWhichWaitsForCreditLeavesARecord` checks both, and fails if the record counts from the frame.

**What failed.** We sent each write that had waited 500 ms regardless of credit, unless the client's own link was full. The read then passed none of 20 or 200 writes of 4 KB, but still passed 3,000.
And it brought back the storms that credit ended. These are 10 s of the load of `TestSmallWritesThatOverloadOneSharedLineCostNoEpoch`, with an honest leader and three seeds:

| a write waits for credit | failovers | writes saved, of 2,000 | delay records |
|---|---|---|---|
| as long as it takes | 0 | 627 to 643 | 0 |
| at most 500 ms | 6 | 74 to 158 | 5 |
| at most 900 ms | 4 to 6 | 115 to 146 | 5 to 10 |

**Not tried.** A client could give such a write to the witnesses alone, to keep until the link has room, since they [protect waiting relays](late-read-passes-a-queued-write.md). But its renewals would queue behind that frame, and a deadline could no longer remove it. Sending only the records' names can deadlock: two clients' waiting writes would each bar a frame that the other must follow.

**Test.** `TestSlowRoundsLetNoReadPassWritesThatWaitForCredit`, which is expected to fail.
