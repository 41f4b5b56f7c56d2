# In a freeze, a call-off no longer said that a job was done

**Found by** an independent test. [The new call-off](../calling-off-a-run.md) caused it, and no release had it.

**How it showed.** In a frozen cluster, `CallOff` of a paid job gave `ErrFrozen`. In a full shard, that of an undated job which a condition had refused gave `ErrUnknownOutcome`.

**Cause.** After its try had shown an ending, the call-off went on with the unclear memo. A shard answers a repeat ahead of a refusal, but not one with that memo. In the full shard, there was no room to call off the unused mark.

**Fix.** The call-off of a job that has ended keeps its own memo. A mark that is refused for lack of room counts as unused. That is sound, since a shard says that an id may be forgotten before it looks for room.

**Not chosen.** To return the try's ending would save a round. But an agent needs the call-off's proof, so there would be two paths.

**Tests.** `TestARepeatAcrossShardsIsToldThatItIsDoneDuringAFreeze` and `TestNoJobActsTwiceBecauseItsShardHasFilled`, directly and behind an agent.

**Cost.** No more rounds. If a job with a date is forgotten between the try and a call-off that gives a later date, its mark is read and not barred.
