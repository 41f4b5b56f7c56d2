# `restore --until` dropped writes from before the moment

An independent test of backups restored to a moment inside an outage. The last one to three writes before it were missing.

**Cause.** Without a majority's times, a batch took the next certificate's, which was from after the outage. `history` fell back the other way, on log time. Each caller had its own guess.

**Fix.** `follow/when.go` dates every batch, as an earliest and a latest time:

| it has | it takes |
|---|---|
| a majority's times, from `Times` and certificates | the lower bound of the middle one, unless [clocks differ](until-slow-witness-clock.md) |
| fewer | one of those, if it fits between the neighbouring batches |
| none | the neighbours' times, as bounds |

A restore leaves out a batch that may be from the moment on. If the batch has frames and its bounds are over a second apart, it fails instead. Failing at any doubt was my first plan, but in a busy log some batch always lies across the moment.

**Test.** `TestACutAtAMomentWhateverTheClocksDo` in `follow`, of whose 16 stories 10 failed before.

**Cost.** Some restores fail that used to guess.
