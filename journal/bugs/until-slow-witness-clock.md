# One slow clock made `restore --until` keep the bad job

An independent test of backups set one clock of three back by 20 s, and stopped another witness.

**Cause.** With only a majority's times, the lowest decided. Taking the highest would only move the fault to a fast clock.

**Fix.** Two times cannot show which is right, but earlier batches can. The [dater](until-drops-earlier-write.md) marks a witness whose time lies apart from a majority's, or jumps while another runs on evenly, and goes by the rest.
Times that lie far apart may also mean that a witness was paused, and then the lowest is right. So clocks count as differing only once a witness has seen a certificate before it was signed. If they differ and nothing shows who is wrong, the batch gets both ends.

**Test.** `TestACutAtAMomentWhateverTheClocksDo` in `follow`.

**Cost.** If the only two clocks have been over a second apart ever since the backup, a restore to any busy moment of that time fails. Below a second it may lose that much before the moment.
