# After an outage, the archive counted no hour for as long again

**Found by** reading, and shown by an independent test with an outage of two days.

**How it showed.** Half an hour after the end of the hour in which the provider came back, that hour was not counted, and nothing was logged.

**Cause.** A replay takes each leap of the times for clocks that may be fast and may yet be put back. So it was past the hour only once the log had gone on for the whole leap again.

**Fix.** The keeper counts an hour only once its own clock and the log are both past it. If the replay then reaches the archive's end in doubt, it has seen the last batch that is dated inside the hour. A second replay is past the hour from that batch on.

**Not chosen.** The witnesses' clock settings tell an outage from a step. But slow clocks that are put right for good are a step, and would stall the count all the same.

**Test.** `TestTheHourInWhichAnOutageEndsIsCountedOnTime`.

**Cost.** An hour is replayed twice while an outage lies between it and the last saved state. `history` and `audit` still read further than they need after one.
