# A hung agent paid jobs whose callers had long gone

Found by an independent test of the clients.

**How it showed.** Callers timed out at a paused agent, and were paid at another. The first woke after the retention, and paid up to 11 of 200 jobs again.

**Cause.** A call without `firstTriedMs` began its watch on the id when its handler ran.

**Fix.** The agent notes when it stood still. Such a call that is read in the 10 s after a pause is dated from before it, and any other from its first byte. The ledger then says whether its id has lapsed since.

**Tests.** `TestACallThatIsReadJustAfterAPauseIsDatedFromBeforeIt` has only the arithmetic, and passed with the agent not using it. `TestARetryKeepsItsFirstTrysWatchOnTheID` now sends such a call. On real processes none of the 200 was paid twice.

**Cost.** Just after a long pause, a [busy shard](fresh-job-refused-on-busy-shard.md) may refuse a new call.
