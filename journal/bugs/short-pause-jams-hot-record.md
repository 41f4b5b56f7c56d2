# A pause of the agent for 6 s jammed a busy record for two minutes

Found by an independent test of the [fix for calls that lay in a paused agent](abandoned-apply-pays-twice.md), which caused it.

**How it showed.** An agent made 300 `Apply`s a second with ids, all on one record, 10 ms from its cluster. After the pause, calls took up to 139 s, also those of other workers.

**Cause.** An `Apply` with an id that was over 5 s old, or repeated, ran under held locks so that its id was watched. Those pass over a record one at a time.

**Fix.** Such a job looks at its id with nothing held, and [looks back](outage-ends-call-with-id.md) if its watch has run out. It then runs in one round, within the time that its watch allows. The slowest call took 6 s.

**Tests.** `TestALateApplyTakesNoLocksAndIsPaidOnce` and `TestALateCallGoesAheadOnlyIfItsIDHasNotLapsed`.

**Cost.** Such a job takes two rounds as before, or four once its watch has run out.
