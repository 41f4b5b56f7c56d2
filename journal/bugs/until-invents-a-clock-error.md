# `restore --until` invents an error of the clocks

**Found by** an independent test of the operator's tools.

**Promise.** With right clocks, `--until` keeps every write that was acknowledged by then. A pause of a witness is no reason to refuse ([data.md](../../docs/data.md#to-a-time)).

**How it showed.** All witnesses shared one clock. After pauses of 0.3 s under load, `restore --until` exited 1, and said that most clocks may have been off by 25 to 145 s. In a soak of 100 s with kills and pauses, it refused all six times that were tried.

**Cause.** `follow.rivals.add` sets each steady clock's level to the majority's level plus its lead, and `findLevel` then takes the median of those as the next level. A lead is the first sample of its run, and may be 100 ms out of date.
Once most leads are above zero, the level climbs with every batch, though no clock has made a step.

**Fix.** The level is worked out again only in a batch in which some clock has made a step, and moves only by more than the 500 ms that distance can explain. Right clocks make no step, so it stays at zero.
The second condition keeps one clock that steps again and again from adding up the others' leads. Leads and steps are found as before, so [until-follows-wrong-clocks](until-follows-wrong-clocks.md) stays fixed, with its tests unchanged.

**Test.** `TestRightClocksGiveTheCutAfterEveryWitnessWasHeldUp` invented an error of 6.8 s without the fix. The older stories missed this because their paused witnesses came back with a lead of exactly zero.
On real processes, after 18 pauses of up to 2 s and 6 kills under load, all 24 times that were tried gave a cut. Half of them lay inside a fault.

**Cost.** None.
