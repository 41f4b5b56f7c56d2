# Promises that got weaker

An independent comparison found 25 promises that 0.4.0 made more weakly than an earlier release, and 23 places where its documents disagreed. This is where each stands in 0.5.0.
The verdicts come from reading the manual, the help texts and the bugs' pages. The old reproductions were not run again for it.

- **Kept:** the stronger promise holds again.
- **Open:** the breach is a [known issue](../README.md#known-issues), with a test that is expected to fail.
- **Limit:** no fix is possible, or the change ended a worse bug.
- **Missed:** it is a target for speed. The manual states the stronger target and the measured miss. No work on speed was done for 0.5.0.

## Weaker than in an earlier release

| the stronger promise | today |
|---|---|
| `Update` runs its function under its locks, on checked values. | Kept, unless the client asks for early commits: [update-runs-unlocked](bugs/update-runs-unlocked.md). |
| Wrong clocks cannot have an undated job paid twice. | Kept, since such ids stay for good: [racing-clocks-pay-undated-twice](bugs/racing-clocks-pay-undated-twice.md). |
| A leader can hold a large write only briefly. | Open: [slow-reader-stalls-ten-seconds](bugs/slow-reader-stalls-ten-seconds.md). Fixed since: [credit-lets-reads-pass-writes](bugs/credit-lets-reads-pass-writes.md). |
| Version 0 means that a name was never written. | Kept for every version that a read gives. `IfVersion(0)` on a long-deleted name is a limit, since [remembering each deletion](deleted-records.md) takes unbounded room. |
| Only its client acts in a session. | Kept: [gateway-locks-in-workers-name](bugs/gateway-locks-in-workers-name.md), [altered-gateway-keeps-dead-holders-lock](bugs/altered-gateway-keeps-dead-holders-lock.md). A revoked gateway ends no session any more. That a worker's only route can delay or drop its frames is a limit. |
| A wrapper saves all of a job or none. | Restored, with `keep`: [wrapper-saves-half-a-job](bugs/wrapper-saves-half-a-job.md). Spending the id on a result that cannot be saved ended a worse bug, [refused-result-pays-twice](bugs/refused-result-pays-twice.md). |
| A restore to a time sees through wrong clocks, or fails. | Kept where the log shows a disagreement or a setting. Clocks that are all wrong alike are a limit: [until-follows-wrong-clocks](bugs/until-follows-wrong-clocks.md). |
| An `Apply` writes nothing after 54 s. | Kept: [apply-runs-after-54-s](bugs/apply-runs-after-54-s.md). Only a write that is already in a batch is [beyond a fix](bugs/sent-apply-runs-after-outage.md). |
| A slow link costs an honest leader no epoch. | Open: [thin-link-still-storms-epochs](bugs/thin-link-still-storms-epochs.md). |
| Damage is told from a torn write. | Kept, at a second sync a round: [power-cut-hides-double-damage](bugs/power-cut-hides-double-damage.md). |
| Tokens rise after every restore. | A limit if unspent nonces are put back, since every input is then as it was: [tokens-repeat-or-fall](bugs/tokens-repeat-or-fall.md). |
| No flood displaces a proof. | Open: [convict-pushes-out-proofs](bugs/convict-pushes-out-proofs.md). |
| All locks are free when `Commit` returns. | Open: [commit-leaves-locks-a-round](bugs/commit-leaves-locks-a-round.md). |
| `run` stops what a job leaves behind, and frees the lock. | A limit. [A daemon looks like a slow filter](run-whole-tree.md), and stopping those lost output: [run-kills-output-filter](bugs/run-kills-output-filter.md). |
| An audit times replies as workers saw them. | Taking off the bank's own delay ended false charges such as [claim-charges-a-paused-gateway](bugs/claim-charges-a-paused-gateway.md). [Later rounds](bugs/claim-misses-later-rounds.md) count behind a gateway too. |
| An exhibit has every attempt, and its maker can change none. | Open: [exhibit-omits-held-repeat](bugs/exhibit-omits-held-repeat.md), [exhibit-can-be-altered](bugs/exhibit-can-be-altered.md). |
| An undated call waits as long as its caller does. | Kept. `ErrLapsed` never comes: [new-undated-job-refused](bugs/new-undated-job-refused.md). |
| Committing an id alone calls its job off. | A limit, since that could not be told from a finished job. `CallOff` does it, and such an old id gives `ErrTooOld`, which invites no second payment. |
| Any profile can export, without locks. | A limit for confined keys, which must not get a whole shard. Without locks they could [see half a transfer](bugs/confined-export-fails-in-freeze.md). Other keys are as before. |
| The agent's error code says whether it wrote. | A limit, since gRPC's libraries make the same codes: [grpc-unavailable-pays-twice](bugs/grpc-unavailable-pays-twice.md). |
| Nodes upgrade in turn, and old clients go on. | A limit. Old clients had [three bugs that could not be fixed](one-release.md). An old `archive` logs why it is refused, but does not stop. |
| A node needs twice its records in memory, and four times on disk. | Kept, but for 64 MiB: a shard is full at half the memory and a quarter of the disk, as in 0.3.0. The manual's 2.5 and five times keep it under the alert at 80%. The smaller allowance is a limit, since [the budget](memory-budget.md) ended three bugs in which nodes passed their memory. |
| A faulty worker harms only what it locks. | Partly kept, since other keys retain some room: [confined-key-fills-shard](bugs/confined-key-fills-shard.md), [confined-key-floods-shard](bugs/confined-key-floods-shard.md). |
| The earlier latencies and speed targets. | [Missed](../docs/performance.md). The targets are again 1.3 and 2 times the floor, and 720 hand-offs a second. |
| Witnesses have ten minutes of log. | A limit, since a bounded disk cannot promise a time at every load. The archive keeps the log. |

## Where the documents disagreed

| the question | today |
|---|---|
| Can `Update` act on a leader's lie? | Kept: not by default. `WithEarlyCommits` states its own risk. |
| Does a read that passes a write leave a record? | Kept: [rare-overtaking-unrecorded](bugs/rare-overtaking-unrecorded.md). Still open is [late-writes-keep-the-lead](bugs/late-writes-keep-the-lead.md). |
| Does a worker catch a stale read alone? | For grants it does, by the certificate that it holds. Lists and the feed rest on witnesses, which are assumed not to lie. |
| Does a restore undo a payment or a call-off? | A restore to a cut keeps later jobs stopped. What neither backup nor archive holds is a limit, and the promise now says so. |
| Can a version come twice? | Kept: [restore-repeats-versions](bugs/restore-repeats-versions.md). No read gives 0. |
| Does a worker behind a gateway sign every request? | Yes: [gateway-locks-in-workers-name](bugs/gateway-locks-in-workers-name.md). |
| Must gateways be trusted, even once revoked? | Workers leave a revoked one: [altered-gateway-revoked-gateway-still-trusted](bugs/altered-gateway-revoked-gateway-still-trusted.md). It can forge nothing. |
| Does evidence need a route to the witnesses? | Kept for proofs against a leader, which gateways hand on at any size. Other evidence needs one, as the manual says. |
| Is any wrong answer open? | Yes, and the README says so. Half a job is listed there, and the second payment is fixed. |
| Does an error mean that `Update` wrote nothing? | It no longer [denies its commit](bugs/update-denies-its-own-commit.md). `ErrAlreadyCommitted` says that the job is done, by whichever attempt. |
| Does a repeat with `--once` exit with 0? | The help was right, and the manual is corrected. After a refused `add`, 0 would claim a payment. |
| Can a key be held to a prefix? | Yes. The example no longer denies it. |
| Does a node keep to its budget? | Open: [small-node-passes-its-memory](bugs/small-node-passes-its-memory.md). The page of limits now gives the same memory as the sizing. |
| Which convictions do witnesses keep? | The first and the latest on each charge. The help is corrected. |
| Does `export` work in a freeze? | Kept: [confined-export-fails-in-freeze](bugs/confined-export-fails-in-freeze.md). |
| Does every transfer across shards take two rounds? | A limit in two cases. [Reserving room](pin-reservations.md) ended a bug by which one key could overfill a shard. A client's first call must open its session first, or its home could not [bar an aborted pin](all-shards-at-once.md#a-bar-of-fixed-size), and would save half a transfer. |
| Does a refill take 20 s, and a failover with no standby keep locks? | Kept: [refill-misses-30s](bugs/refill-misses-30s.md), [no-standby-loses-locks](bugs/no-standby-loses-locks.md). The refill was not timed again on separate machines. |
| Does everyone learn a new cluster file unaided? | The help keeps that promise. Open: [node-stranded-by-changes](bugs/node-stranded-by-changes.md). |
| What does `evict` bar? | One client. A process that has the key can open another, so only revoking bars it. The page of limits is corrected. |
| Does the feed give each commit once and whole? | No write comes twice. The parts of an altered client's commit are marked: [feed-splits-or-repeats-commit](bugs/feed-splits-or-repeats-commit.md). |
| Do 25,000 workers get their rate and their burst? | [Missed](../docs/performance.md#separate-machines) as separate clients, or on separate machines. The README says both. |
| Does each deletion raise the version? | Yes. `delete` of a record with no value deletes nothing. |
| Do witnesses need 4 cores or 8? | The figure was measured with 8, and the sizing is corrected. |
