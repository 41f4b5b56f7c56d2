# `restore --until` went by a wrong clock, because of what it remembered

An independent test of backups found three ways to lose writes with exit 0, and one to be refused.

| bug | how it showed | cause | fix |
|---|---|---|---|
| this one | A witness that never signed had its fast clock put right. Later it had the only right clock at hand, and was ignored. | Running backwards marked it slow, and only signing cleared that. | A clock that loses its lead is not slow. A step clears the mark, and so does running on time. |
| `until-sticks-at-a-past-jump` | Two clocks were an hour ahead, and put right in turn. Every later batch had one date, an hour ahead. | A date never fell below the last. | No date is later than a majority's times, one of which is right. |
| `until-follows-a-drifting-clock` | A clock drifted past a distant witness's times. The two outvoted the right one, which stayed slow for good. | As the first. | As the second. A mark wears off when a majority lies below the trusted clock. |
| `until-refuses-after-a-past-doubt` | Three seconds were in doubt by an hour, and every moment of that hour was refused. | A doubt counted as passing the moment. | A later batch from before the moment ends it. |

A lead of an earlier test had the same root. With a distant witness and a clock that was wrong since the backup, no majority ever agreed, and every restore was refused.
A doubt now ends at a majority's times, and a majority that keeps its spread outvotes a slow clock.

That memory had now been broken five times, so under rules 2 it only proposes a date. `judge.backed` turns one into a doubt unless the batch's own times, or a clock that [was not stepped](until-misses-jump-in-a-stall.md), back it.
With the memory falsified on purpose, 2 logs of 500 have a date that is wrong by over a second, against 131 without that check.

**What failed.** At first any lead beside a close majority was excused. On real processes that excused a paused witness, and a clock that was 300 ms slow then dated 148 writes (`TestAPauseExcusesNoLeadOverASlowClock`).
I also tried to do without the memory, on 1,000 logs.

| rule | logs wrong by over a second | batches in doubt | with right clocks |
|---|---|---|---|
| from the lowest signer's time to a majority's, which can be proved | 0 | 33% | 0.38% |
| the same, but exact where a majority agrees | 28 | 26% | 0.38% |
| the one that was kept | 0 | 0.4% | 0.02% |

The first refuses every restore while one signer's clock is slow, and every moment in the pause of a witness that is needed. The second is fooled when a paused witness's times pass a wrong clock's.

**Tests.** A story each in `TestACutAtAMomentWhateverTheClocksDo`, and `TestADistantWitnessHelpsToTellAClockThatHasAlwaysBeenWrong`. All failed before.
The generator of weather had always given the wrong clock to the same witnesses. It now moves it, lets it drift, has it wrong from the start, and muddles the judge.

**Cost.** None measured. Fewer batches are in doubt than before: 0.4% against 0.6%.
