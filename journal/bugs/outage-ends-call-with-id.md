# A call with an id gave up after any outage of 54 s

Found by reading the cost of [an earlier fix](waiting-redelivery-pays-twice.md), which caused it in the commands. Go's calls had it from the start.

**How it showed.** With every node stopped for 70 s, `add --once` and `run --once` exited with 75 as the cluster came back, despite `--timeout 5m`.

**Cause.** A call that had not reached its shard could not tell an outage, in which no id lapses, from a cut of its own link, in which its id might have.

**Fix.** Under rules 2 a ledger keeps a trace of the last 16,384 ids that lapsed: five bytes of the digest, and when. Such a call takes its locks, and then asks whether its id has lapsed
since its watch ended. It gives up only if so, or if the traces [do not reach back that far](busy-shard-ends-late-call.md). The question is a `Look` with a memo that no job has, so no signed format changed.

| option | why not |
|---|---|
| Count a gap in log time as an outage. | A forward step of the witnesses' clocks looks the same, and would pay a job twice. |
| Keep ids for two retentions. | It doubles their memory, and a job that reuses its id after the retention would be skipped. |
| Keep the last 65,536 lapsed ids whole. | Built first. They held 2.2 MiB a shard for good, outside its account, and `TestAnIDTakesAtMost48BytesUntilItLapses` failed. |

**Tests.** `TestALateCallGoesAheadOnlyIfItsIDHasNotLapsed`, `TestAShardTellsWhetherAnIDHasLapsedLately` and `TestIDsThatLapseInTheirThousandsAtOnceAreNotVouchedFor`. `TestALookBackReachesToTheCallHoweverLateItArrives` and
`TestALateCallGivesUpUnderRulesThatKeepNoTraces` were added because the others passed with a look back that was too short, or trusted under rules 1. On real processes both commands now succeed.

**Cost.** Up to 128 KiB for each shard, in memory and in each checkpoint, and one more round for a call that was out of reach.
