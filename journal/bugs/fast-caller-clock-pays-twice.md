# A caller whose clock was ahead had a job paid twice by a paused agent

Found by an independent test of the [fix for a paused agent](paused-agent-pays-twice.md).

**How it showed.** A paid job was delivered again near the end of the retention, to an agent that was paused for 72 s. Its `firstTriedMs` was 20 s ahead, and it was paid again. Without that field it was refused.

**Cause.** The agent took the caller's time in place of its own note of the pause.

**Fix.** It takes the earlier of the two.

**Test.** `TestARetryKeepsItsFirstTrysWatchOnTheID`.

**What it left.** A clock that was [ahead](fast-caller-clock-hides-retries.md) still hid the time between tries, and one that was [behind](slow-caller-clock-refuses-jobs.md) had jobs refused. Stamps have since replaced the time of day.
