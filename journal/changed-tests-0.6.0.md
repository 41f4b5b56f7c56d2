# The tests that the fixes of 0.6.0 changed

A test that is wrong may be replaced only by one as strict, and someone who did not write the change must check that. This is that check.

| test | what changed | verdict |
|---|---|---|
| `TestNoWeatherGivesABatchAWrongDate` | Its limit on the share of batches in doubt went. Each doubt must have a cause. | The limit was wrong: only a guess met it. Every seed of the deleted tests is still run, none with more slack. **But it was weaker:** where there was a cause, a range could be of any width. Now none may exceed the clocks' errors plus the time since the last certified batch. |
| Its climate `muddled` | Deleted. | It falsified the judge's memory, and there is no judge. |
| Two tests of a wrong clock beside a distant or missing witness | They wanted one time. Their successor wants a range no wider than the error. | Right, since no majority agrees there. |
| `TestAWrongClockMovesNoTimeInAnExhibit` | It reads SEEN. Two cases with a slow signer want a range. | The range is right: two fast clocks and two paused witnesses give the same bytes. **But it was weaker:** it no longer looked at CERTIFIED, nor at the call's time in those two cases. Now both must allow the true time in every case. |
| `TestAMakerCannotTakeOutAStepsTime` | Its upper bound is now SEEN's. | **Weaker:** CERTIFIED's upper bound was unchecked. It must now be absent, as two witnesses prove none. |
| Three more tests of exhibits | They read the renamed fields. | As strict. One now checks six fields for zero, where it checked three. |
| `stillSays`, for released exhibits | The old `certified` is compared with `seen`. | **Weaker:** it overwrote the new `certified` unread. That, or its lower bound, must now be there and be no earlier than `seen`. |
| `testOnce`, `TestEachEndingOfAJobIsToldApart` | An id that the other kind of call has used gives `ErrIDReused`. | As strict. The old expectation was the bug, and each ending is still repeated by its own kind. |
| `TestARepeatBehindAHoldIsToldThatItsJobIsPaid`, the agent's `testOutcomes` | More cases, with both kinds. | Stricter. |
| `TestAnApplyThatWaitsWithoutLimitHearsThatItsJobWasPaidMeanwhile` | The first delivery is an `Apply`. | As strict. The repeat still waits behind a holder that never leaves. |
| `TestRunDoesNotTakeAJobThatEndedOtherwiseForDone` | Its worker marks the id with `run`'s own digest. | **Weaker:** no user can do that, and it hid that a worker's failed id now gives 125, where the manual said 68. `run` now asks again as a worker, and the test has a plain one again. |
| `TestTheJobIsItsWholeProcessTree` | Its probe has `--again`, and a stopped inner job wants 71. | As strict. With the command `false`, only a recorded success gives 0. |
| `TestRead`, of `import` | A count above an empty line needs `--header-line`. A refusal names line 1, not 2. | Right. That count has the bytes of a row above a second file, which a new case wants refused, and line 1 is the first such row. |
| `dispute.txtar`, `run_waits.txtar` | One more id and write, and a new message. | As strict. The counts are exact, the mark is named, and the status is still 74. |
| The known case `run-once-runs-twice` | Removed. | The first row of `TestAJobThatMayHaveRunWaitsForAPerson` kills `run` at the same point, and wants no second start. |
| The known case `wrapper-saves-half-a-job` | Removed. | `test_whole.py` has the same hidden `StopIteration`, and wants no record saved. |
| The expected failure `audit-dates-a-second-early` | Removed. | Its three seeds must now pass, with less slack. |
| `TestAWriteTakesTwoSyncs` | It became `TestAWriteWithACopyTakesOneSync`. | The old one demanded what the blanks replace. The counts are still exact, and a write without a copy still wants two. What the second sync guarded is still tested by `TestDamageToBothCopiesIsNoticed`. |
| `TestNoSingleDamageAfterAPowerCutLosesAWrite` | It finds the log's end by the store's offset, not by trailing zeros. | As strict. It damages the same sectors, and the blank after them. |
| Two reproductions of a damaged last sector | They take blanks for zeros when they look for the log's end. | As strict. Nothing else differs, and both pass. |
| `testSums` | `"1\n"` is no longer among the bad numbers. Two others are. | Right, since rules 5 take one final line end. The ledger's test of numbers has both sides of that. |
| `TestUpStopsAndReopens` | It repeats its job with the job's own lock mode, after a release. | As strict. It still wants `ErrAlreadyCommitted` after the restart, and another mode now rightly gives `ErrIDReused`. |
| `TestLargeCommitsTakeTurnsAtAGateway` | It counts the large commits until the read's answer leaves, not until it arrives. | Right, with the same limit of two. A commit that leaves behind the answer delays no read. |
| `TestACheckpointKeepsPaceWithTheLog` | Each step logs three times as much. | It follows the new pace, 4 bytes for each of log where it was 14, and still bounds it on both sides. **The pace is weaker by design:** no supplement is written during a checkpoint, so a kill then leaves up to a quarter of the checkpoint's size more to replay. |
| The simulator's three tests of overload | They offer a multiple of a fixed peak, some on thinner links, and want 85% of it and some refusals. | Stricter. The old tests pass unchanged on the new client, but four of their cases served 298% or more, so those were no overload. The light load afterwards is a fifth of the peak, where it was 30% of the capacity. |
| `TestWhichCallsASaturatedSessionAdmits` | A brief call, and one in a stall, may now be refused. | **The client has changed,** and the test follows it: both are refused only while the session refuses others already. Two new tests show that neither starts refusals or keeps them going in an outage. |
| `TestOnePauseDoesNotCloseAWindow` | Deleted. | Its successor is stricter: a pause must not shrink the window at all, unless hurried calls are failing. |
| `TestAReadThatPassesAWriteWhichWaitsForCreditLeavesARecord` | The write now waits for the window, and the test has a new name. | As strict about the record. No write waits for credit for 2 s any more, and the test of that is no longer expected to fail. |
| `TestAFramesOperationsOnOneRecordKeepTheirEffect` | A read before a commit in one frame now queues. | Right under one pass, and as exact. The read still gets the new value. The three passes are still held to the reference and to 0.5.0's logs. |
| `TestTheSecondPassExceedsALimitByABoundedAmount` | It runs under rules 4, and once where it ran four times. | As strict. Rules 5 have no second pass, and the repeats only varied the lanes. |
| `TestAJobIsPaidOnceHoweverOftenOneBatchHasIt` | Two repeats, not four. | As strict, for the same reason. One repeat after an undo is left. |
| Three tests of lanes | They compare express with general steps, or name the order of a batch's commits. | Stricter. They compare whole results, with wide requests and nonces, and want an exact order under both rules. |
| `TestVacantGivesOutEachPlaceOnceAndTheLowestFirst` | Deleted. | So is the code that it tested. |
| `testGivingUp` | Behind an agent, `Close` gives an `Apply` that was sent an unknown outcome. | Right, since a withdrawal has no proof. The direct case is unchanged, and both still want nothing written. |
| Python's and TypeScript's tests of a refused `Watch` | They lose or refuse the first `Renew`. | As strict. The packages no longer call `Watch`. |
| Their tests that built a `Turn` | Python's two are deleted, and TypeScript's queues 50,000 real reads. | Right, since the packages keep no line any more. The limit on processor time is the same. **It does not look at those reads' answers.** |
| Their tests of a write that is unknown, or sent again | A relay before a real agent hangs up at the write, or at its answer. | Stricter. They count the writes, and TypeScript's also reads the sum. A server that never greets has been sent no write, so `unavailable` is true. |
| Python's test of a child's sockets | It ignores sockets whose peer has no name. | As strict for links, since an agent's socket has one. |
| Python's test of the manual's examples | It runs only the shell blocks that make calls. | As strict for those that it ran before. The blocks that install an agent are not run. |
| The simulator's surge | A job that runs out of time takes its unsent commit back. | Right, since `Grant.Commit` does so. It makes the load a little lighter, and the limits are the same. |
| `TestAnAgentOverItsLimitIsNotReady` | It adds three large writes at each look, where it began with 300. | As strict. It wants the same answer within the same time, and each renewal to succeed. |
| `TestEachNumberIsDoneOnceBeforeEachReturns`, `TestNumbersAreDoneSideBySide` | Deleted. | So is the package `crew`, which they tested. |
| `TestNoOtherWitnessDelaysAPromptStart` | It became `TestNoWitnessDelaysAPromptStart`, and expects the earlier times. | As strict. |
| The tests of a restore to a cut | Their paid job saves today's memo, where it had that of 0.5.0 and wrote no record. The known case of the old memo became three tests. | As strict. By the log, that job had paid nothing in the cluster, so it now stays done. |
| `TestNoWeatherGivesABatchAWrongDate` | With a drifting clock, a range may be wider than 100 ms by the time since the last certificate, but by no more than 50 ms. | As strict about wrong dates. **The limit on doubt is weaker in that one climate:** the log cannot show that a clock is slow by only 110 to 150 ms, and seed 25 has four such batches. Only the rule that misdated batches could meet the old limit, so that was wrong. The check added the bound of 50 ms, which every seed meets. |
| `TestALaggingWitnessThatHasSignedMisdatesNoBatch` | It builds stretches, with the slow certificate logged and not, and is no longer expected to fail. | Stricter. It checks every batch, with no slack, and fails under the old rule. |
| `TestAnExhibitDatesNoCertificateBeforeItsMajoritySigned`, `TestAMakerCannotTakeOutAStepsTime`, `TestWithOneShardAMakerCannotWithholdATime` | Where one witness's time is far from the others', or missing, they want the exact range in place of one time. | Right, since [a wrong clock could have given that time](bugs/exhibit-blames-provider-for-witnesses.md#the-second-fix-agreement-proves-nothing). |
| The drill's impatient calls, which have up to 8 ms | One that its client refuses for want of time counts as cancelled if the record shows that it was hopeless: no later read, or write, of that client was granted by its deadline. Otherwise it is a failed call, as before. | Right, since such a call always counted as cancelled once its deadline had passed, and the refusal is documented. A needless refusal still fails the drill. A first form excused every such refusal, which was weaker, and was replaced. |
| `TestOverloadKeepsItsGoodputAndEnds` | Its links carry 300 KB a second, where they had 350. | The client [now serves](overload-fewer-frames.md) all of the old load, and the test fails if nothing is refused. The load and the limits are the same, so it is stricter: the client from before the change serves 12% of the peak on these links, where the test wants 85. At 275 KB even the light load fills them, so the test has little room below. |
| `TestOnlyABusySessionsWritesWaitForItsNextTurn`, `TestHowLongABusySessionGathers` | A busy session with nothing to send may now leave a write too. Each has a new case. | They follow [the new pace](client-waves.md). No write may be left for over 2 ms, as before. |
| `TestStandbyWithAHungDiskTakesOver`, in a refill | It waits a second for the witnesses' checkpoints before it starts the standby. | As strict. Those come later after an import, and the test could not stage its refill. |
| `TestTheDiskNeverHoldsMoreThanTheSize`, `TestASizeOfLessThanTwoStatesIsHonoured` | Their values are random, where they were one letter repeated. | As strict. The log is now compressed, and the old values would have filled no archive. The sizes and limits are the same. |
| `TestOnlyAWholeFileIsRead` | Its later version is 4, where it was 3. | As strict. Version 3 is now that of compressed files. |
| The reference of the ledger's random tests | An eviction can name a session whose signer has signed nothing, by the hash of its id. | Right. The ledger has done so since rules 4, for the reason at `provedClient`, and the reference lacked it. It compares all that it did before. |
| `TestAForgottenRecordStartsAgainAboveItsVersion` | It writes all its records before it deletes any. On a starved machine the first was forgotten before the last was written, which rightly started higher. | As strict: it wants the same versions, and every later step is unchanged. |
| `TestANettingJobIsAllOrNothing` | Each way in has a minute, where all shared one deadline. | As strict. That deadline only bounds a hang. |
| `books.txtar` | A line's time may be a range. | Right, since a starved machine's witnesses can be over 100 ms apart. It checks every other field as before, and `TestNoWeatherGivesABatchAWrongDate` bounds the ranges. |
| `TestADiallerOfAnotherReleaseIsRefusedAndLogged` | It is now `TestADiallerThatLacksTheRulesIsRefusedAndLogged`, since [a later release is admitted](rolling-upgrades.md). | As strict about a program that lacks the rules. |
| `TestAWitnessThatWasStoppedEchoesOnlyAboveItsLastEcho` | It has moved to the scenarios, where the mutants look for their tests. | Stricter. It now also fails if the witness has not resumed in its epoch, when it would prove nothing. Only the wait for the new cluster is longer, as in all scenarios. |
| The tests of unserved time, and the simulator's check of it | They go by milliseconds, where they went by whole seconds. | Stricter. No upper bound is rounded in the claim's favour any more, one lower bound has risen from 4 s to 5, and the expected failure must now pass for 18 outages. |
| `TestACallThatOutwaitsItsHourIsCountedAsInAWholeReplay` | It was a known case. Its replays read on for 20 s, in place of 10 minutes, and its calls wait for minutes, in place of 13. | Stricter. The calls still outlast that time, and it fails if none of them is late. It also has calls across shards, a gateway and four periods. |
| The simulator's check of unserved time | A gap between certificates of 0.9 to 1 s answers for the milliseconds that are charged at its own time, up to its length less 300 ms. It answered for none. | As strict for whole seconds, which were all that the old check saw: those must still fit the gaps of a second or more. For milliseconds its floor was wrong, since [lagging witnesses time such a gap as a second](unserved-seconds.md#from-seconds-to-milliseconds), and no served time is charged. **A first form was looser,** since it added the short gaps to a total, where they could hide as much elsewhere. A form that took 300 ms off every gap failed seed 2030, with 1.227 s counted of a true 1.431, which breaks no promise. |
| The random runs with both very low limits and changes of the cluster file | They are refused with a reason, where they nearly always failed. | No check is lost. Only tests have those limits, a file's text does not carry them, and CI never ran that mix. |
| `checkSaid`, for released claims | A claim that is made again may read up to 4 s more of the log. | Right, since [hours add up](claims-that-add-up.md) only if all shards read on. Every count must still be the same, and it may read no less. |
| `TestTablesMultiplyAsTheLibraryDoes` | It compares sB − kA with the library, in groups of 1 to 17, where it compared one product and its negative. The function that it called [is gone](signatures-in-lanes.md). | As strict. It uses every entry that a reduced scalar can reach, and no other scalar gets that far. |
| The tests that begin with `lengthy.Test` | A plain `go test` [skips them](quick-tests.md). | As strict in CI, which runs them all. |
| The drill's check that no read passes a holder | It leaves out peeks, which the drill now makes. | Right, since a peek waits for no holder. Every other call is checked as before. |
| `TestACheckFindsABookThatIsNotTheLogs` | It has two more cases: a book that is off by a nanosecond fails, and one with a wider range passes. | Stricter. It follows [a fix](bugs/honest-book-does-not-verify.md). The old case is unchanged. |
| `TestHeadroomTakesNoMemoryOfItsOwn` | The collector's percentages follow a new formula, and a heap without pointers is a new case. | As strict. They are exact, none is higher than before, and the limit on memory is the same. |
| Two tests of the dashboard's text | They expect 2m1s for a count of 122 s, where they expected 2m2s. | Right, since [the count can be a second too high](bugs/dashboard-overstates-a-wait.md), and the page says "at least". They are as exact. |
| `TestTheLogIsCompressed` | It is now `TestTheLogAndTheStatesAreCompressed`, and covers the states too. | As strict. |
| The four scenarios about a post that gives way, `TestOnlyALentPinHearsThatItIsWantedAndOnlyOnce`, `TestAJobGivesWayOnlySoOften`, `TestAPostLeavesToAnOrdinaryTransferWhatItCannotFinish` and six mutants | Replaced, since [no post gives way or starts again](credits-across-shards.md). The other tests of posts have the highest shard as their home, which is now the only choice. | Stricter. They allowed a job to lose its place. Six new scenarios and six mutants demand that it keeps it. |
| The vector "the shard that it only read let go early" | Its job is refused, which [needs no moment](credits-across-shards.md#five-more-ways-to-lose-a-place), so its proof now holds. A new vector demands every end. | **The check is narrower,** for a reason that the page gives. A job that is done keeps it, in `TestAnApplyThatOnlyReadsARecordIsDoneOnlyIfItHeldAllAtOneMoment`, and so do the vectors of a `Get`. |
| `TestOverloadKeepsItsGoodputAndEnds`, again | Its peak is 44,000 jobs a second, where it was 20,000, and the overload lasts 4 s, where it lasted 6. It fails unless more jobs are refused than served. | Stricter, but for being 2 s shorter. It served 216% of the old peak, and refused 8% of the jobs. The links, the light load and every limit are the same. |
| `TestTheFirstMomentsOfAnOverloadAreNotLost` | It runs six seeds. Each must meet the old bar of 55%, and their mean 85% in the first half second and 80% in the first second. | Stricter. |
| `TestWhichLateCommitsAreRefused` | It is now `TestWhichLateCommitsLetOthersPass`, with the same cases. | Stricter. No commit may be refused, as in 0.5.0. |
| `TestRefusalsBeginOnceAStandingQueueLeavesARequestNoTime` | It has two more cases, with a long line. | Stricter. The old cases are unchanged. |
| `TestCommitsThatAreTooLateKeepNoOthersFromTheLink`, and that case of `TestOverloadShedsCostlyWrites` | Their peak is 1,900, where it was 1,700. | Stricter. Only 3% of the jobs were refused, and under 2% is no overload. |
| The scenarios `overload*` and `stutter-witness` | They make their workers on demand. The old start is the new scenario `overload-stalled`, where lost locks count as an open bug. | **Weaker** for a load that stalls its own process: see [the reader's verdict](eased-tests.md#an-overload-that-began-with-a-stall). |
| The simulator's check of unserved time | A batch that only opens an epoch, with no frame, no longer ends a gap in which a frame was relayed over a second before. | The old check was wrong. Since 0.5.0 the manual says that such a batch serves nobody, and seed 2083 was rightly charged 56 ms more than the check allowed. A reader found our first form too loose, since it excused every empty batch, and proposed this one and `TestAStallEndsThoughItsOnlyCallerHasDied`. |
| The random runs with posts | CI runs 384 seeds, among them the 128 that it ran. A job is noted as posted in the turn in which it posts. | Stricter. Since posts go only to the highest shard, one run in 384 has a post with an unknown outcome, and the check that some do had failed. In seed 2000000355 a job left between the note and its post. |
| The root package's tests that try each way in | A later way's client has a minute of its own to open. | Each part of the fee and netting tests has its own minute, but the next client was opened under the first. `TestTransfersToAFeeAccountAreEachWholeAndInOneOrder` failed so beside other load, though every part had passed. No second reader has seen this. |
| `rolling-restart-redial-storm` | It was marked as fixed for a while, and is an open bug again, as in 0.5.0. | Its limit is 250 ms in place of 500, and failed calls are no longer its symptom. But [a longer gap fails no CI](bugs/rolling-restart-redial-storm.md#open-again-for-the-gap-alone). |
