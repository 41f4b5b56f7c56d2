# A clock that is set back during a stall misdates batches

**Open.** Found by [the generator of weather](bug-until-trusts-jump-beside-distant-witness.md), in 5 of 2,000 logs. The one form that was shown on real processes is [mended](bug-until-takes-right-clock-for-slow.md).

**How it shows.** A witness's clock is set back while the shard stalls, by no more than the stall lasts, and the others were not all heard on time around it. Later batches are dated early by that much, as exact. So a restore keeps writes from after its moment.

**Cause.** That clock seems to have run on evenly, and the right one to have jumped ahead.

**Why no rule mends all of it.** Where the jump is as long as the stall, the signed times are the same as with no stall and the other clock jumping ahead. One of the two must be misdated, or both refused, and a lone jump ahead is the commoner fault.
Where the stall is longer, the slow clock makes a long step too, which could raise a doubt. That has not been tried. Signing a monotonic clock beside the time of day would settle both, but changes every countersignature.

**Test.** Seed 253 of `TestNoWeatherGivesABatchAWrongDate` is expected to fail.
