# Failures that had no explanation

A review of this journal listed eleven failures that had been seen and never explained. This is what a second look found.
The new runs had three or four cores of a busy machine, since most of the failures had come on one.

| failure | attempt | result |
|---|---|---|
| `TestSignals` lost a signal. | The guard was paused on purpose. | It was [a bug](bugs/run-swallows-signal-sent-by-name.md), now fixed. |
| [Eight shards and 160 clients](thin-shards.md) served almost nothing. | Six runs began flat out, with 25,000 workers. | All six served 500 to 1,200 grants a second, and 1,400 to 4,500 calls failed. No answer was wrong. In the run that we read, gaps reached 4 s and every failure was a lost grant. We take it for [stampede-on-two-cores](bugs/stampede-on-two-cores.md). |
| [Drills that change witnesses](crossing.md) did not end within two minutes. | Four ran with 3 million records and no such limit. | All ended, in 137 to 230 s, with no violation. So they are slow on a busy host, and no hang was seen. |
| [25,000 clients behind gateways](gateways.md) collapsed at their start. | Three runs on 32 cores, at up to 20,000 grants a second. | No call failed. The overload of the first report was not repeated. |
| [A witness stopped](round-figures.md), and its log was lost. | Nothing can be read now. A recorder has since run 1.4 million calls under 2,200 faults. | It reported no such stop. The replay's fault of that time is still the likeliest cause. |
| [A resumed witness stayed deaf](bugs/pause-passes-for-a-replay.md). | None beyond the simulator's. | Its cause there gives just that symptom, and is fixed. |
| [A stall shrank on the dashboard](bugs/stall-shrinks-on-the-page.md). | None beyond the staged change of witness. | The browser's test is unchanged. |
| Both coordinators died with empty logs, in `TestFailoverKeepsHoldersAndWaiters`. | 20 runs under the race detector. | All passed. The cause is unknown. |
| [`overload` lost a lock](eased-tests.md). | The load's process was starved on purpose. | That gave the same symptom: see [the starved holder](starved-holder.md). |
| `TestSlowLiveSnapshotKeepsItsEpochAndItsWaiters` and `TestMistakesInTheStepsAreRefused` each failed once. | 30 and 20 runs. | All passed. The causes are unknown. |
| [Refills had gaps](bugs/refill-misses-30s.md) of 356 and 802 ms, and [separate machines](late-limits.md) one of 3 s. | None, since nothing measured their disks then. | The causes are unknown. |

Two later tests had each run out of their 45 s once, on crowded cores: `TestTheFeedGoesOnWhileEveryWitnessIsReplaced` and `TestCutsAndRestoreUnderTransfersAcrossShards`. Each then passed 20 runs of 20.
Later, tests in three unrelated checkouts timed out while other work loaded the one disk. Nodes that were starting had written no log after a minute. A stalled disk may so explain both, but nobody has shown it.

Four tests on real processes failed once, most by running out of time, while they shared four cores with a recorder's load: `TestEachEndingOfAJobIsToldApart`, `TestABadDateWritesNothing`, `TestNoWayToActOrReadOutlastsItsCredential` and `TestAGatewayIsGivenNoValueOnceItsCredentialHasEnded`.
They passed with more processor time.

To tell starvation from a hang, we ran the first of them and `TestABatchKeepsItsOrderAmongOtherCalls`, which had also timed out once, at three low priorities on five full cores. Their clients noted each answer.

| test | beside that load | starved | longest time without an answer |
|---|---|---|---|
| the endings, 540 answers one after another | 6 to 12 s | up to 42 s of its 60 | 0.5 s |
| the batch, in one cluster | 7 to 14 s | up to 59 s, and once out of time at job 2,499 of 3,000 | 2.2 s |

So each is a long chain of rounds under one deadline, and runs out of it while it still advances, once a round takes about a tenth of a second. No run hung. Both are unchanged, since CI gives them cores of their own.

`TestAddAndDeleteCommands` and `TestAnAgentServesNoCallerBeyondItsCredential` had each failed once beside five reproductions and a build. We no longer had their output, so we starved them on one core.

| clusters on that core | the first | the second |
|---|---|---|
| eight | failed 4 times of 4 | failed 4 times of 4 |
| three | failed 3 times of 10 | passed 10 times |

Every failure was the 45 s running out, each at another line of a test that was still advancing. No answer was wrong. An idle node wants about a twentieth of a core, so three clusters fill one, and a command then takes 1.5 s. The first test runs 28 in a row.
The agent ends a caller's link under one lock before it gives up any grant, so we see no race in the second. Both are unchanged.

## First calls of 7,500 clients lose their grants

`rolling-restart-redial-storm` could fail before it restarted anything: 126 to 511 of the clients' first calls got "the grant is lost", while the idle holders kept their locks. The nodes have four cores, and in one such run the leader logged that it heard too few witnesses.
It did so in three runs beside other load, and in one of three on a machine that ran nothing else.

We took it for a new bug, and ran two builds side by side on 16 cores each. 3a1a9645 failed so in two runs of three. So did the present build without [the quicker hand-offs](round-hand-offs.md) and the collector's smaller headroom.
So it was older than those. We suspected that all clients open links to the witnesses for their first write. That was wrong: [the causes](bugs/first-calls-lose-their-grants.md) are now known and fixed, and the test is unchanged.
