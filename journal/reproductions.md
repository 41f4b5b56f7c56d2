# The independent testers' reproductions

Independent testers, all models, left a script for each bug that they found. The scripts run the real programs, and are kept outside this repository.
280 of the 281 were run unchanged on commit b367c3ef, "Say which outages and clocks still mislead a claim or an audit". They ran nine at a time, on seven cores of a busy machine.

| result | scripts |
|---|---|
| right at once | 252 |
| right once Prometheus was on the path | 2 |
| right with fewer beside them | 11 |
| wrong, since the bug is open | 2 |
| no longer fit the product | 13 |
| left out | 1 |

Twelve commits later, on 81debdc7, we reran 117 of the 252, chosen by name for what had changed. All were right.

## On the final code

All 281 ran unchanged on c924ddaa, "Hand in every certificate that has a limit, and list a refusal of honest leaders", twelve at a time on 15 busy cores. Only tests and documents have changed since.

| result | scripts |
|---|---|
| right at once | 263 |
| right when run alone: `altered-coordinator-padding-voids-the-claim` and `rolling-restart-redial-storm` | 2 |
| wrong, since the bug is open | 2 |
| no longer fit: the 13 below, and `renewal-in-outage-loses-lock` | 14 |

The 12 copies were right again. `rolling-restart-redial-storm` lost no lock and failed no call, but had a gap of 610 ms, which the project's own case counts as the bug.
`renewal-in-outage-loses-lock` gives `enrol` 2 s, and in an outage that [now takes 5](bugs/unnoted-narrowing-is-not-handed-in.md). A copy that does not wait for it was right, as was its control. `TestARenewalDuringAnOutageKeepsTheLock` has its case.

## Open bugs

Each is a [known issue](../README.md#known-issues), with a test of the same name that is expected to fail.

| reproduction | what it shows |
|---|---|
| [`old-stub-drops-condition`](bugs/old-stub-drops-condition.md) | With the stubs of 0.3.0, `if_exists: false` overwrites a record. |
| [`run-records-failed-job`](bugs/run-records-failed-job.md) | `run --once` records a job whose filter has failed. |
| [`rolling-restart-redial-storm`](bugs/rolling-restart-redial-storm.md) | Transfers stop for over 500 ms. It needs 12 cores, and was left out of the first run. |

## Scripts that no longer fit

`emptied-shard-stays-full` says that the product is wrong, and the others cannot set up their case. We ran a copy of each but the last, with the change that the table gives. **All 12 copies were right,** in one run each and without their controls.

| reproduction | why it does not fit | the copy | the test that has its case |
|---|---|---|---|
| `emptied-shard-stays-full` | It waits 90 s, and deleted names are kept for the retention of an hour. | has a retention of 5 s | `TestMemoryLevelsOffWhileNamesComeAndGo` |
| `altered-client-decide-has-no-quota` | Its first frame lacks the second signature. | signs it twice | `TestCommitsForAFailedShardHoldUpOnlyItsTransfers` |
| `reader-blocks-exhibit` | The same. | signs it twice | `TestARefusedRequestThatNamesAJobIsNoAttempt` |
| `altered-coordinator-carried-worker-cannot-convict` | Its patch does not apply. | patches today's lines | `TestALieOfAnySizeConvictsThroughAGateway` |
| `altered-gateway-keeps-dead-holders-lock` | The same. | patches today's lines | `TestAGatewayGainsNothingByKeepingPleasBack`, `TestAGatewaysForgedRenewalsKeepNoDeadHoldersLock` |
| `altered-coordinator-removed-key-fills-witness-memory` | It does not compile, since a fact's writes are now packed in memory. | calls `PackWrites` | `TestWhatNoHonestPeerSendsIsSkipped` |
| `altered-coordinator-revoked-key-stops-the-shard` | The same. | calls `PackWrites` | `TestARevokedCoordinatorsBatchesAreNotRead`, `TestAStandbysLongOpeningIsNotRead` |
| `clock-set-back-keeps-ids` | Its ids have no date. Those are now kept for good, and use up their room. | dates them, and does not expect an undated id to lapse | `TestTheLogAgesAfterClocksAreSetBack` |
| `close-leaves-stale-early-commit-locked` | `Update` no longer commits early by default. | opens `WithEarlyCommits` | `TestAClientThatClosesOnAStaleEarlyCommitLeavesNoLock` |
| `exhibit-can-be-altered` | It cannot parse a first frame's badge and second signature. | parses them | `TestAnExhibitThatIsRearrangedIsRefused`, `TestAMakerCannotChooseALaterCertificate`. [Part of the bug is open](bugs/exhibit-can-be-altered.md), which the script does not try. |
| `until-drops-earlier-write` | `restore` refuses a moment that it cannot place, and offers two cuts. | takes the later cut, which had every write in all four outages | `TestACutAtAMomentWhateverTheClocksDo` |
| `upgrade-forgets-a-restore` | `restore` needs the sites' nonces. | gives them | `TestAnUpgradeLeavesALaterIncarnationWithItsOwner` |
| `reverse-skips-a-job-paid-twice` | An undated job can no longer be paid twice. | none | `TestTheManualsProgramReversesEachCommitOnce` |

## Scripts that need free cores

Each was right when it was run once more, alone or beside up to three others.

| reproduction | with nine at a time | its test |
|---|---|---|
| `near-witnesses-lost` | **Wrong:** 5,947 of 48,000 calls failed. Alone, none did. | `TestARoundTripThatGrowsStallsNoJob` |
| `altered-coordinator-padding-voids-the-claim` | **Wrong:** the claim had 4 of 63 replies as late. Alone, it had 64 of 77. | `TestALateParentMakesNoWitnessUnfit` |
| `old-profile-cannot-catch-up` | **Wrong:** after 150 changes, two of three reads ran out of their 10 s. | `TestParsingALineCostsInProportionToItsLength` |
| `change-stalls-longer-each-time` | It had time for 182 of its 200 changes. | the same |
| `altered-coordinator-hoarder-answers-reads-first` | Its load was too slow. | `TestHoardedCertificatesLetNoReadPassARefusedWrite` |
| `altered-coordinator-padding-flushes-the-archive` | Its first claim put every late reply down to the witnesses. | `TestEveryCheatLeavesTheStrongestEvidence` |
| `audit-blames-prompt-provider` | A reply was late before any fault. | `TestMissingWitnessesMakeNoGrantLate` |
| `full-archive-cannot-shrink` | Its load did not fill the disk. | `TestLimitsApplyBeforeAnyLogComes` |
| `keep-stops-after-gap` | Its load made no gap. | `TestKeepPassesASpanWithoutATime` |
| `size-ignored-while-behind` | Its load made too little log. | `TestAnArchiveThatIsBehindKeepsToItsLimits` |
| `set-aside-fills-the-disk` | Its load was too slow. | `TestDataThatWasSetAsideGivesWay` |

## Before 0.6.0

There are now 288 scripts. The 271 that fitted 0.5.0 and showed no open bug ran unchanged on 951100ba, five at a time on four or five cores of a crowded machine.

| result | scripts |
|---|---|
| right at once | 256 |
| right with fewer beside them | 11 |
| no longer fit | 4 |

Twelve scripts of cheating leaders had stopped compiling, since a function that they call had gained an argument. It takes none again.
In an earlier run on e5d4a2c1, whose cores also ran other tests, 238 of all 288 were right. Two of the others needed a module of an old release in Go's cache.

Three of the 11 had said **wrong**, and the other eight could not make their load.

| reproduction | beside others | with fewer |
|---|---|---|
| `altered-coordinator-padding-voids-the-claim` | In three runs the claim had 5 to 40% of the replies as late. | 51 of 76, as [before](bugs/altered-coordinator-padding-voids-the-claim.md). |
| `old-profile-cannot-catch-up` | In three runs one read of three ran out of its 10 s. | Right, but the reads took 5 to 9 s after 150 changes, so there is little room. |
| `firewall-forgets-workers` | One holder of four lost its lock, in two runs of seven. | Right in one run. A holder has [only 0.55 s](bugs/firewall-forgets-workers.md) to dial again and renew, and in those two a new client took 0.5 and 2.2 s. |

`cut-off-gateways-cost-locks` lost 2 locks of 90 in an earlier, crowded run, and was right in this one. [Its holders have 600 ms](bugs/cut-off-gateways-cost-locks.md) to open their links.

Each of the four that no longer fit was right as a copy, in one run on b2f23f55.

| reproduction | why it does not fit | the copy | the test that has its case |
|---|---|---|---|
| `archive-can-be-altered` | It writes 80 MiB of zeros to make the archive save a state. The log is now [compressed](smaller-archives.md), and a state is due after about 128 MiB of those. | writes random bytes | `TestNothingThatAReaderReliesOnCanBeAltered`, `TestTheIndexCannotHideLogFromAPeriod` |
| `cut-drops-earlier-writes` | It fills a file of log with one letter, which no longer fills it. | writes random letters | `TestTheEndOfAnArchiveIsNotTheEndOfTheLog` |
| `damaged-last-sector-unnoticed` | It finds the log's end by trailing zeros, which are now [blanks](blanks.md). | skips blanks | `TestDamagedTailIsNeverTakenForATornOne`, `TestNoSingleDamageAfterAPowerCutLosesAWrite` |
| `damaged-tails-open-an-epoch` | The same. | skips blanks | those, and `TestShardStopsWhenMoreThanFDisksAreEmpty` |

## On the last code of 0.6.0

All 288 ran unchanged on 7e06b68f, eight at a time and at the lowest priority, on 11 cores of a machine with a load of 140 to 600. For some minutes other work had also used up its memory.
The 17 that no longer fit 0.5.0, or show a known issue, are not counted here.

| result | scripts |
|---|---|
| right at once | 244 |
| right on 5c2bbd97, four at a time | 15 |
| right on 5c2bbd97, alone and at the usual priority | 7 |
| right only with eight cores, on 5e2d0e30 | 1 |
| no longer fit: the four above, whose copies were right again on 5c2bbd97 | 4 |

Nineteen of those 23 had not been able to make their load or to finish in time. Four had said **wrong**:

| reproduction | starved | later |
|---|---|---|
| `altered-coordinator-padding-voids-the-claim` | In three runs the claim had 4 to 19% of the replies as late. Witnesses that wait for a core are rightly not fit. | 51 of 76, and 61 of 92 without padding |
| `feed-readers-take-the-agents-files` | The holder lost its lock, while memory was short. | right |
| `feed-readers-never-pass-a-large-commit` | 30 of 300 readers finished in time, in those same minutes. | All did, in 41 s. |
| `old-profile-cannot-catch-up` | Three reads ran out of their 10 s, as in earlier crowded runs. | right |

On 30c19139, the last commit that changes the product, we reran 59 that were chosen by name for what had changed since: agents, the packages, the feed, `Apply` and overload. All were right at once.
