# `restore --until` can refuse a moment in a witness's pause, with right clocks (open)

Found on real processes, while checking the second fix of [until-misses-jump-in-a-stall](until-misses-jump-in-a-stall.md). The code before that fix refuses the same moments of the same archives.

**How it shows.** A witness that the majority needed was paused for 3 s. A restore to the middle of the pause was refused in 9 of 64 pauses. Nothing is acknowledged during such a pause.

**Cause.** The leader goes on sending batches, so the first certificate after the pause can be of one from over a second into it. That step counts as an outage, after which any gap between the signers is a doubt.

**What failed.** Under rules 2 I let the lowest signer stand if its clock had not been stepped, and left the rest to the contest. On 3,000 seeds, batches in doubt with right clocks fell from 0.023% to 0.008%.
But seed 2678 was misdated in two climates that have no wrong date today, and machines that stand still misdated 13 logs in place of 9. A refusal loses nothing, so it was not kept.

**Test.** `TestRightClocksDateAMomentInThePauseOfANeededWitness`, which is expected to fail.
