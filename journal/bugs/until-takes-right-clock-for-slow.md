# `restore --until` took a right clock for a slow one

An independent test of [the rule of the signers' clocks](until-trusts-jump-beside-distant-witness.md) found three bugs that it had brought.

| bug | how it showed | cause | fix |
|---|---|---|---|
| this one | One witness was distant, one clock fast, and the third's signatures were lost for a second. A restore exited 0 without the later writes. | The third's time lay below the late signers', which marked it slow. That left the fast clock. | A clock is slow only if it runs backwards, or lies behind a certificate that its witness had seen. |
| `until-refuses-with-right-clocks` | Two of three witnesses were paused, and moments in the pause were refused. | After a long step any gap between the signers was a doubt, and the majority had yet to last. | As for the next. Also, a date never falls below the last one. |
| `until-misses-setback-with-all-up` | A clock was set back in a stall, and a restore kept a later write although two right clocks agreed. | Only the lowest signer's step counted as an outage, and a majority had to last before it outvoted that. | A majority that was on time for the last batch is believed at once after a long step. |

**What failed.** The generator of weather always had the first witnesses sign. With lost signatures, the rule misdated about 380 of 2,000 logs. Believing any majority at once left 19, since a paused witness can agree with a clock that has just jumped.
Marking a clock slow for lying behind any signer did harm too, when that signer's was the fast one. Now 5 are left, all [one open bug](until-misses-jump-in-a-stall.md).

**Test.** `TestNoWeatherGivesABatchAWrongDate`, which now loses signatures and failed before. So did a story each for the other two, in `TestACutAtAMomentWhateverTheClocksDo`. No independent test has tried this fix.

**Cost.** None.
