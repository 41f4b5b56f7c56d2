# Tests that had been eased

An independent reading of the history listed the fault tests that were loosened after they failed. Each was put back. Where it then failed,
it stays strict and is marked as expected to fail, through `internal/lab/knownbug`. **No bug of the product was fixed in this work.**

Six of the bugs named below were fixed afterwards, and their marks are plain checks again: `relay-storm`, `honest-delay-records`, `orphans-restated-in-steps`, `silent-witness-exposes-writes`,
`large-frames-unprotected` and `growing-round-trip-stalls`. A [second reader](#the-second-reader) checked every row.

Counts are checked on real processes, and times in the simulator, except for the 2 seconds in which evidence is due.

## What was restored

| eased in | restored | what then failed, and why |
|---|---|---|
| b8d2ccb | Evidence after 2 s fails `drill lies`, and with it `TestDrillLies`, the tutorial's test and the second verifier's. | Nothing. |
| f4aed47, 2a59f38 | A cheat is played once. A liar that stages a crash dies after 10 ms, whatever has got out. | Nothing on real processes. In the simulator, `expire-holder` and `hold-writes` leave no evidence if they arrive after the witnesses have given up on the leader, at about 600 ms: `late-lie-unproved`. Only a replay shows those two. `reads-jump-write`, `few-signers` and the fork are proved at any delay. |
| cc8bc74, ae960f3 | A lost lock or a failed call fails a scenario that keeps its quorum, however long the gap. | Nothing. |
| cc8bc74, c9df7b3, e299724 | Any evidence against the leader fails `overload`. The manual promises 70% and 2 s again, and a new test checks both in the simulator. | `overload-collapse`: see below. |
| 6284b4f, 6a21a3f | The stampede's and the surge's jobs are on the shared records again, with 10 s and 250 ms. See below for the doomed jobs. | Nothing new. |
| a95d70f | `slow-witness` has its target of 250 ms after a warning too, and the test reports the miss as the known bug. The simulator needs the slow witness too. | `lagging-witness-stops-shard`. With jobs of up to 2 s, grants stop for over 4 s and the holder loses its lock. With 300 ms, the gap passes 550 ms in some seeds. That fits a round that waits for two jobs in turn. |
| 8a1fc1e | The test of peak memory always runs. | Nothing. |
| d839a2c | The heirs of a mass expiry have the default lease. The holder in another process stays, as a further check. | Nothing. |
| 3815fc9 | The real `stampede` runs on two cores as an expected failure, and there is one in the simulator. | `stampede-on-two-cores`, and `relay-storm`: see below. |
| c83f5ab, b20135f | The audit must count every call that took its caller three times the reply time. | Nothing. |
| 358712f, 1ccfb4c | Lost offers, and a witness that cannot reach the leader, must leave no delay record. | Both do: `honest-delay-records`. To that witness the leader looks like a censor. |
| 1ccfb4c | A cheat that stamps writes late must cost the lead. | None does: `late-writes-keep-the-lead`. Witnesses give up only on a write that has waited a second. |
| 1ccfb4c | A checkpoint's short stall is up to 800 ms. | Nothing. |
| 9d21c5b | The count of live snapshots is exact. | Nothing with its own seed, but 2 of 8 others had one fewer. The test assumed that all witnesses learn of two deaths in one order, so it stages that order. It then passed with 16 seeds. |
| 95fadd4 | One restatement must free every orphan whose home is up. | It took four, and [takes one again](bugs/orphans-restated-in-steps.md). |
| d839a2c, 358712f, 424c0cb, eaff033, 718e2d3 | The manual's five exceptions are known issues, each with a test. | All five show: `late-lie-unproved`, `rare-overtaking-unrecorded`, `silent-witness-exposes-writes`, `large-frames-unprotected` and `growing-round-trip-stalls`. |

`rare-overtaking-unrecorded` needs no trick: one write that is held for 200 ms, with a read put ahead of it, leaves no record in an otherwise idle shard.

## What was not put back as it was

- **The doomed jobs beside a crowd.** A doomed job keeps its place at a shared record while it waits for holds of 7 s, so fair queueing alone can fail a call of 10 s, or of 250 ms.
  [overload.md](overload.md#what-a-time-series-showed) measured that with no overload at all. So in those two scenarios a doomed job that waits for such a hold takes its other record from a range of its own.
  Other doomed jobs still die on the shared records, and further jobs of the crowd queue in that range.
- **Goodput and recovery on real processes** are rates and times. The drill exits 3 for them, and the test reports a low goodput as the known bug.

## Overload in the simulator

Computing takes no simulated time, so links of limited bandwidth set the capacity. That is another bottleneck than the real scenario's cores.

| case | result |
|---|---|
| 16 clients, 500 kB/s, three times 6,140 jobs a second | 0% succeeds, and nothing in the 3 s after. All 16 holders lose their locks, and the witnesses hold 69 pieces of evidence. A light load just before is served in full. |
| the same at 2 MB/s and 33,450 a second, tried once | 0% in the worst 2 s, and normal at once. No lock is lost, and there are 9 pieces. |
| 200 clients write every 400 ms, and the leader is killed; links a quarter full | no failed call or lost lock, and full pace after 4 s |
| the same, 45% full, tried once | no lost lock, but a third of the jobs in the next 6 s, in 70% more bytes of batches |
| the same, three quarters full | Next to no job ends, and all 200 holders lose their locks. |

These are the first cases of either bug that repeat exactly. A fix should start from them.

## Marks that must not depend on the seed

Any change to the cores shifts the simulator's random stream, so a mark that holds for one seed only would fail somebody's sound change. Each new mark was run with 8 or 16 seeds, and three failed that:

- A lie that is 600 ms late comes just before the epoch's end or just after. This one had landed, and failed for others until it was mended. The test looks whether a witness has given up.
- The gap with a witness that is 300 ms slow lies on both sides of 550 ms. It has a hard limit of 850, and reports the bug above 550.
- A round trip that was long from the start made a poor control for one that grows: its longest job took 1.0 to 2.2 s. The limit is a second, three times a job's two rounds.

## Runs on the real clock

The machine had 32 cores and a load average of 20 to 200 from other work.

| test | passed |
|---|---|
| `TestDrillLies`, under the race detector; `TestTutorialRuns`; the second verifier's live tests | 20 of 20 each |
| the eleven other scenarios that keep their quorum, and `slow-witness` again with its new target | 20 of 20 each |
| `stampede` | 20 of 20 |
| `overload` | **19 of 20** |
| both tests of mass expiry, the audit's and that of peak memory, under the race detector | 20 of 20 each |

No run of `overload` reached 70% of the capacity, five were not normal within 2 s, and none had evidence against the leader.
The one that failed lost a lock, with no gap over 297 ms and no failover, so the eased rule would have failed it too. Its load generator could offer
only 1.4 times the capacity. That points to a starved client, but the logs do not say, and **the cause is not confirmed**. No run had an idle machine.

Two failures have no known cause, and were not looked for: one of `TestSlowLiveSnapshotKeepsItsEpochAndItsWaiters`, and one of `TestMistakesInTheStepsAreRefused`.
A liar that is kept from running for its last 10 ms can still die with its fork unsent, which fails the drill. That was seen [only under a tracer or heavy overload](chance-failures.md#a-second-hunt).

## The second reader

A reader who wrote none of it went through these rows, and through every other change to an existing test since d2bb209, breaking the product where in doubt. The rows were as this page says.
Four other changes had made a test weaker, and were put right:

| test | had lost |
|---|---|
| the ledger's hostile, orphan and random tests | Under rules 2 a jump of the clocks forgets no session, so they no longer reached that. A mutant that forgot a session with orphans passed the whole package. |
| the vouch in `TestGaps` | The outage before it, with which [the holder loses its lock](bugs/vouch-waits-for-silent-peers.md). |
| `TestAFailoverUnderACrowdCostsNothing`, on tight links | Any check of the pace. |
| the test that a command stops before its id can lapse | Every try but the first. |

## The third reader

Another reader, who wrote none of them, judged the later changes to tests, and found the rows above still as they are described.

| change | verdict |
|---|---|
| Long values may take 25% more than they count for. At 10% the test was expected to fail. | The 10% was a guess at the cause of [another bug](bugs/refill-doubles-memory.md), and never a promise. On real witnesses, a shard full of the worst values and as many locks as three keys could get peaked at 372 MiB of 400, and 1,087 of 1,200. Sessions and transfers did not fill their shares. |
| The agent's tests excuse a void receipt of an epoch that has ended. | The old test was wrong, since the manual lets an honest failover cause one. A client that reports receipts falsely still fails them. |
| Small writes fill the links for 10 s, not 5. | Stricter. With 8 seeds, no epoch is lost in 5 s and 3 to 5 in 10, so the short test would have passed the bug as fixed. |
| A long outage adds to the shortest lease: 21 steps, not 9. | The old number [cost waiters their places](bugs/network-outage-drops-waiters.md). The new one is exact, and 100 ms more fails it. |
| A wave's dials are repeated. | Right only for a dial that was turned away as busy after its grace. Any slow error was excused, and no other is now. |
| The simulator lets a holder trust respites. | As strict. It counts f+1 from the messages, and catches a client that counts fewer. In 300 random runs it missed a client that trusts them too long, which the scenarios catch. |
| Doomed jobs wait on records of their own beside a crowd. | The old test was wrong: only passing an earlier ticket could have met its deadlines. |
| A fork across a power cut | The seed decided it, and 2 of 24 took over 2 s. The simulator lets a link to a machine that is up again swallow messages for up to 3 s, where a real one resets it. The two cases are now links that are reset and links that are known to be dead. With 32 seeds they take 260 and 20 ms of the same 2 s, and both fail without the fix. |

Five fixes were undone to see their tests fail. The pin's rule was caught. The other four were caught in their logic, but not where it is connected:

| undone unnoticed | caught now by |
|---|---|
| A node gives operators any slots at all. | `TestANodeAtItsLimitOfFilesAdmitsAnOperator` |
| The agent watches its own listener's queue. | `TestAnAgentThatCouldNotAcceptDatesItsCallsFromBeforeThat` |
| `audit --job` prints where the archive ends. | `TestScripts/dispute` |
| A witness tells `--safe-to-stop` when it last heard a peer. | `TestStatusTellsWhenAWitnessStoppedAndWhenItStarted`, which also checks how long it has run |

## The tests of cuts

af33bad2 made `restore --until` refuse where it used to guess, and eased or deleted the tests of the guesses.

| eased | now |
|---|---|
| Four wrong cuts that were expected to fail were deleted. | Their stories are in `stages_test.go`, and must give a refusal that lists the true cut. A step forward in log without settings is still [not seen](bugs/until-follows-wrong-clocks.md#why-it-refuses-and-does-not-choose). |
| Seven more stories of `excursion_test.go` went with them. | They are back in `TestAWhileOfWrongClocksIsFoundFromAnyBackupAndBeforeAnyStep`. Five asked only for a refusal, which must now also list the true cut, to within two batches. Two asked for the cut itself, and get such a refusal, for the reason below. |
| A doubt that begins after the moment had to leave its cut alone, in `crossing_test.go`. | The story is back, as a refusal that lists that cut. The one clock that fell behind may be the only one that was put right. |
| Twelve stories of `TestACutAtAMomentWhateverTheClocksDo`, and `TestACutAtAMomentWithAWrongClockAndPauses` with a wrong clock, accept a refusal. | Not put back. Each has a wrong clock, and a twin with the same log and another true cut. To demand an answer is to demand [a wrong one](bugs/until-follows-wrong-clocks.md) for the twin. The refusal must list the true cut. |
| Two stories expect one write fewer. | Not put back. No majority had that write at the moment, so nobody had been told of it. |

No story in which all clocks are right, and the witnesses gave their times, accepts a refusal.

## Four tests of gateways

| change | verdict |
|---|---|
| `TestAGatewayDoesNotFeedALastingOverloadWithCopies` ignored lost locks. | That hid a bug. It demands again that none is lost, and passes. |
| `TestSlowGatewaysMakeAWorkerNeitherDialNorSendMore` allows three frames for each read, not two. | Right. Each grant comes 1.5 s after its request, and a holder renews every second, so the third frame is a renewal that is due. |
| `TestAWorkerWithNoRouteToTheWitnessesStillConvictsTheLeader` has one honest gateway, not two of which one makes no evidence. | Put back: the test now has both set-ups. The old one passed with each of eight seeds. |
| `TestAGatewaysForgeryFreesNoTrustedLockAndWritesNothing` wants the new session after the next commit, not by the heir's grant. | Right. The promise is that the worker has stopped trusting its lock by that grant, which the test now watches for 100 ms. A worker that has lost its lease and hears nothing may learn of the forgery only from its next call. |

## The other changes up to 0.4.0

A reader who made none of them judged these.

| eased in | change | verdict |
|---|---|---|
| b3f7743f | `TestTheAuditCountsWhatWorkersSawOfAPausedLeader` and `drill lies` took a call in doubt for a late one. | Back since c5189977. The test passed 24 of 24 runs with its own process paused for 350 ms at random. |
| 7131eec0 | `TestSendersThatHaveStoppedStarveNobody` allowed 4 s behind one stopped sender, and lost the case of 1,000. | Back, with 1 s for both. |
| bffd7ea3 | The test of an id under wrong clocks took a dated id for the undated one. | That hid a bug, which is fixed. `TestAnUndatedIDIsNeverForgotten` demands more than the old test did. |
| 2169e28e | A test demanded that a convict's proof is lost. | Back as an expected failure, `convict-pushes-out-proofs`. |
| d65b4bdb | `TestEachStatedSecondIsTrue` excused any batch while a read had waited for a second. | It went too far, and now excuses only an empty batch, as the manual does. That passes with 16 seeds. The first form, which excused none, contradicts the manual and failed with one seed of 8. |
| 13ffb541 | The chronic climate may leave 1.2% of batches in doubt. | Right for an open bug. The limit is still 1%, the miss is a known issue, and a rise fails. |
| 8d14c1c9 | `revoke_both.txtar` no longer holds both orders until each has seen a successor. | Right: the lock that held them is gone, and the shard decides. The script cannot force the race between shards, so `TestOnlyACoordinatorsRevocationWaitsForShard0` checks that rule exactly. |
| 8d14c1c9 | The expected failure for an old client's call across shards was deleted. | Right. Its log is also that of two prompt calls, so no audit could pass it. That is in the limits. |
| b4ef74a8 | `TestThreeLargeBatchesCrowdOutNoLaterProof` lost its epochs above 2⁴⁰. | Put back: it sends junk of both ranges. |
| 328cd7dc | The agent's call-off that times out may say that it wrote nothing. | Right. That is true if it was never sent, and the test then demands that the job can still run. |
| 7f6f9ff8 | `drill faults` deletes nothing under a short retention, and lets versions start anywhere with `--profile`. | Right: its checker would call a forgotten record's true version false. The simulator's random runs must meet forgotten deletions, and `TestAForgottenRecordStartsAgainAboveItsVersion` has real processes, though no faults. |
| 2169e28e, ff2e732a | The cases `returned-link-blames-leader` and `fresh-job-refused-on-busy-shard` were deleted. | Both bugs are fixed, and have `TestAWitnessWhoseLinkReturnsBlamesNobody` and `TestANewUndatedJobRunsHoweverLongItHasWaited`. |
| 137421c0 | The case `refill-misses-30s` was deleted. | **Still weaker.** Three tests check the parts of its fix, and one bounds a refill by its bytes. None holds 3 million records to 20 s. The case is not put back, since a busy host would fail it. |
| 109fa5f6 | The worker that signs nonsense begins with a sound relay. | Right. The old form failed with 4 seeds of 40, each time because no session got going, and never with an accusation. |
| 109fa5f6 | `TestDamagedDiskComesBackEmptyOrWhole` leaves out empty files. | Right. They have no bit to flip, and the old form panics in the test itself. |
| b9334c9d | `TestNamesComeAndGoForEver` has a deadline for each step. | Right. It is about room and not speed, and a shard that stays full still fails it. |
| ec544048 | `TestASlowWitnessDelaysNoLargeReply` excuses two replies. | Right. It now cuts off both coordinators and halves the limit, since the old form passed without the fix. |

## Dated pleas

| change | verdict |
|---|---|
| The simulator times a respite from its plea, not from the answer. | Right. The holder counts from the plea, and its own check is unchanged. |
| The simulator ignores a renewal that a gateway has forged. | Right for a lease's age, since such a frame was taken to have left at time zero. But notices that named it were ignored too, and that check is back. It hid no bug in the seeds tried. |
| `TestAWorkerLeavesAGatewayThatRefusesIt` no longer wants the first call to fail. | Stricter. The call must succeed on another gateway, with the lock kept. It fails if the worker believes the first refusal. |

## Waiters' places and narrower certificates

| commit | change | verdict |
|---|---|---|
| bfb697c3 | `TestPartStopsGrowingOnceNoMessageHoldsIt` expects the later reader's grant two deliveries on. | Right. The old form demanded the bug, and the new one also counts the first reader's tickets. |
| bfb697c3 | `TestReservationsOfAllKeysAreBounded` gives the room to the first that was refused. | Stricter. The bound is the same, and it fails without places. |
| bfb697c3 | `TestReservationsForAFailedHomeHoldUpOnlyItsTransfers` ages the log by 6 s. | Right, though eased. Only the failed home's own room waits, which is the recorded cost of a place. The other checks are the same. |
| 855c9464 | `rights.txtar` expects the hand-in in place of a warning. | Right. `TestAnOperatorHandsInWhatTheOwnerCouldNot` has the warning. |
| 855c9464 | In `TestANarrowerCertificateBindsTheKeysOtherClients` an operator shows the certificate, and no longer an idle client. | Right only beside the next row's tests. Its assertions are the same. |
| 855c9464 | The tests of an idle client's round and of a shard that was down were replaced. | Eased, which hid [a new bug](bugs/offline-narrowing-misses-shards.md). Both are back. |

## Signed frames and overloaded gateways

| change | verdict |
|---|---|
| The forgery test no longer wants the session ended and the gateway reported, and has one route in place of three. | Right, and stricter about locks. A forged frame does not run, so the worker must keep its lock and session and commit. The routes were those by which it learned of a forgery that ran. No test now demands a report of the attempt. |
| `TestEveryUnsignedFrameHasATokenThatItsGatewayHasNeverSeen` was deleted. | Right. No client makes such a frame, and `TestNoUnsignedFrameRunsOnceTheRulesHaveRisen` fails if one runs. |
| The cheats `gateway-reuses-secret` and `gateway-relatches` were deleted. | Right. Both needed a worker's latch, and no worker makes one. |
| Eight mutants were deleted. | Right. Three were in code that is gone. Each of the other five was applied again, and fails a test of the ledger under rules 3. |
| The expected failure of an overloaded gateway now looks at a holder with a lease of 2 s. | Stricter. The workload is the same, and a lost job now fails the test. It does not show the loss of a default lease, which the known issue also names. |

## Refusals under overload

| change | verdict |
|---|---|
| `TestSkippedRequestsAreSentOrEnded` is renamed, and starts with a full window. | Right. Nothing is skipped any more, and it still demands that all 1,000 are sent, or ended by a close. |
| `TestWhatAnOverloadedSessionFrames` starts with a session that sheds. | Right. That is now the condition, and the counts are the same. |
| `TestOverloadOnVeryThinLinks` is no longer an expected failure. | Stricter. All 12 seeds must reach the same 70%. |
| Nor is `TestACallWithANearDeadlineKeepsItsTurnAfterSlowRounds`. | Stricter. The earlier call must be granted, so a refusal fails it too. |

## An unknown set

| change | verdict |
|---|---|
| `TestAnUnknownSetHidesNoLie` demands a record from every witness, and no longer a conviction. | Right for the bug as listed, which was that no evidence is left: a witness cannot tell an invented set from one that it has missed. It is **weaker** in that the liar is not convicted. |

## Full and frozen shards

| commit | change | verdict |
|---|---|---|
| 0a677c1a | `TestAFullHomeRefusesBeforeItDecides`, `TestAFullShardRecordsEveryJobThatItGrants` and `TestAPinThatIsReleasedAfterARefusalCitesIt` write 257 bytes. | Right. That is the least that is still refused, and the assertions are the same. A new test has the limit from both sides, and rules 3. |
| 0a677c1a | `TestAFullShardRefusesOnlyGrowth` and `TestAnApplyObeysAFullShardWhetherOrNotItWaits` expect a warning with the grant. | Right. The answers to their writes are the same. |
| 0d4d17cb | `TestATransferThatMeetsAFrozenShardKeepsNoOtherFromFreezing` expects busy from a shard that is frozen before those below it, and waits 100 ms between shards. | Right, though eased by the fix's recorded cost. The transfer must still be refused, and every shard must still complete. |

## The feed, room, and the simulator's leases

An independent reader judged these changes.

| change | verdict |
|---|---|
| `TestADeadWorkersTransferHoldsUpNoLaterCommit` demanded no wait, and was expected to fail. `TestADeadWorkersLeaseHoldsUpNoLaterCommit` allows 2 s. | **Weaker,** since later commits still wait. It holds the manual's bound. |
| The tests of a minority without room limit its disks, and not its memory. | Right. Their assertions are unchanged, and memory has its own test. |
| A batch that is too long no longer has to give a gap. | Right. A missing section still must. |
| The simulator counts a lease from when its frame was made, and not from when that left. | Right, by reading. In seed 1035156256 a frame waited 94 ms for a gateway, so a notice after 1.04 s seemed to come after 0.95. The holder has always counted from the making. The check of witnesses is looser by that wait, and the check of holders stricter. |

## Moves

| commit | change | verdict |
|---|---|---|
| 763c8beb | The case `move-misses-an-older-move` gave way to the transcript `restore-unnoted.txtar`. | Right. The case left a note that 0.4.0 never wrote, and the transcript has 0.4.0's own files. It lacks the case's second move, so a second reader ran that after a real move by 0.4.0. The first backup was refused before and after it. |

## Stalled gateways, dates and short outages

An independent reader judged these changes.

| commit | change | verdict |
|---|---|---|
| 4f380465 | `TestAStalledGatewayCostsNoCommitAndNoPlaceOfAWaiterThatMissesRespites` queues 300 frames in place of 200. | Right, and no easier. The frames only stage the stall, which gets longer. Its least length, the leases and the assertions are the same. |
| 54ca409d | `TestAPauseRedeemsNoSlowClock` is no longer an expected failure. | Stricter. It has ten seeds in place of one, allows a smaller error, and fails without the fix. |
| 608c3cef | `TestNoRareWeatherMisdatesAnAudit` replaces an expected failure. | Right. It keeps that one's seed, and each seed must show the bug. |
| 608c3cef | Two tests of a bank's own outage were no longer expected failures. | Stricter, and they failed without the fix. They are expected failures again, since [that fix was undone](bugs/claim-charges-the-banks-delay.md). |

## Forks, signals, tabs and the feed's start

An independent reader judged the first three. The last two are that reader's own.

| change | verdict |
|---|---|
| The case `forked-child-keeps-locks` goes over TCP, asks for a hold of a minute and waits 15 s. | Right. That is what stays open, and the Unix socket has a plain test, which fails without the fix. Its search for `holds` also matched "Nobody holds", and now looks for a holder. |
| The case `signal-comes-twice` stages a slow sender, and not a path without `cat`. | Right. The row names that trigger, the control keeps the old one, and both give their verdicts. A system with no `cat` at all has no case. |
| `FuzzRoundTrip` also covers tabs. | Stricter. CSV is split on the same separators as before. Run as a fuzzer it failed at once, on [a cell that ends in a comma](bugs/export-tsv-has-commas.md). |
| `TestNoOtherWitnessDelaysAPromptStart` replaces the test of a majority's doubt. | That doubt is gone. It has the same clocks and a wrong one, and allows a prompt start no delay by any other witness. |
| `TestAnAgentOverItsLimitIsNotReady` waits 3 minutes for its answer, and not 20 s. Its lock has a holder that renews. | It asserted speed by accident. Under the race detector it failed once on crowded cores, and on half a core the right answer came after 56 and 59 s. The answer that it demands is the same. |

## Refusals after an outage

An independent reader judged these changes.

| change | verdict |
|---|---|
| `TestWhichCallsASaturatedSessionAdmits` sets since when the window has been full. | Right. Refusals now need that. Each old case keeps its answer, and a new one has the other side. |
| The case `outage-starts-refusals` is replaced by two tests in the simulator. | Right. They fail without the fix. Its load on real processes had 895 of 5,000 calls refused before, and none after. Neither covered [outages in quick succession](bugs/outage-starts-refusals.md), which now have a fix and a test. |

## A witness that lags

An independent reader judged 55483415, without running the case.

| change | verdict |
|---|---|
| The case `rolling-restart-redial-storm` waits 40 s for `--safe-to-stop` if every witness is good, and then judges the restarts that it has made. | Right to wait longer, since 15 of the 20 s now go to a rule, and a witness that still hangs after 20 s fails it as before. **Weaker** in that a witness which is never safe to stop no longer fails it. |
| It takes lost locks and failed calls for its symptom, even before the restarts. | **Weaker.** The known issue already named both, so they are this bug's. But another bug that fails calls under this load would now pass for it, and on slow cores the control can show the symptom. |
| Its new test replaced the whole of `sim/backlog_test.go`, and so deleted four tests of earlier bugs. | **Wrong,** and not mentioned. They are back unchanged, and pass. No other test had gone since 735ba330. |

## Hand-ins, and a second reading

An independent reader judged these changes. The first two had been judged only by their author.

| commit | change | verdict |
|---|---|---|
| eb442f4d | `TestAnAgentOverItsLimitIsNotReady` waits 3 minutes, and its lock has another holder. | Right to wait longer: it injects no fault, and no promise says how fast 300 large requests are read. **Weaker** in one way that was not mentioned. The release used to go through the agent that was over this limit, and no longer does. The old version still passed three runs of three without the race detector. `testLimit` and `testStalledUploads` release or renew at the agent's other limits. |
| | Its lock is the agent's again, and is renewed while the test waits. | That puts the release back, and adds the renewals. It passed 20 runs of 20 under the race detector, beside a load. |
| 1768da99 | `TestNoOtherWitnessDelaysAPromptStart` replaces `TestADistantMinorityDelaysNoPromptStart`. | Right, and stricter for a prompt start. A waiting one has the same bounds for the same clocks. The case with no clock went, since no witness is then asked. On real processes 214 feeds skipped no commit, with an agent or witnesses paused or distant. |
| c924ddaa | `TestEnrolHandsInANarrowingThatTheOwnersNotesDoNotShow` is no longer an expected failure. | Stricter. It demands the same refusals with no operator's help, and fails without the fix. `TestAnOperatorHandsInWhatTheOwnerCouldNot` still covers that help, though only for prefixes. |
| c924ddaa | `TestAClientShowsEveryShardANarrowingThatTheOwnersNotesDoNot` enrols while the nodes are down, and its `put` waits for their restart. | Right, or `enrol` would do the client's work. The assertions are the same, and it fails if the certificate is not marked. |

## An overload that began with a stall

`overload-patient` lost locks, and so failed, in [two of six quiet runs](overload-first-moments.md#the-scenarios-as-they-are). Its promise is about a steady load of three times the capacity.
But it made its 400,000 workers after its clock had started, and then began all overdue jobs at once, in the process that also carries the cluster's links. We had first decided to leave that, since programs do stall. We found no cure in the product, and reversed that.

| change | an independent reader's verdict |
|---|---|
| The four scenarios of overload, and `stutter-witness`, make each worker when it is first needed. Jobs, due times, the bound on workers and all limits are the same. | **Not as strict by itself.** Setting up inside the clock was a defect of the test, but the lost locks are a real fault of the product, and no other test had such a burst with transfers on real processes. Approved only if a stalled start stays tested, and the bug stays open. |
| The new `overload-stalled` is the old `overload-patient`, unchanged. Lost locks there count as the open bug [starved-program-loses-locks](starved-holder.md). Any other broken promise fails it. | The reader asked for such a scenario, and did not see this one. **It is weaker than before in that one run:** lost locks no longer fail CI there. Behind an agent, no scenario begins with a stall any more. |

Any gain in the figures of `overload-patient` is therefore the test's, and not the product's.
