# An archive got no times from a distant witness

Found by an independent test of the dating of batches. The last release's archive lacks them too.

**How it showed.** Under steady load, an archive had the times of a witness 50 ms away for none of 4,707 batches. With one wrong clock among the other two, no write could be dated, and `restore --until` was refused.

**Cause.** A reader waits 250 ms for the rest once a majority has answered. A new link takes about four round trips, so each dial was cancelled and begun again.

**Fix.** A dial outlives its question, and ends only with its link. The witness is asked again as soon as it has succeeded. Backups and `history` dial the same way.
In the same case on real processes, 13 of 592 writes are now in doubt. The stretches that an archive takes before the link is up still lack that witness.

**Not changed.** A witness whose answer itself comes over 250 ms after a majority's counts as silent. Each stretch has at most 4 MiB and waits for its times, so a longer wait would make an archive fall behind and have gaps.

**Tests.** `TestABusyFollowerGetsTheTimesOfAWitnessThatIsSlowToDial` and `TestADialOutlivesItsQuestionButNotItsLink`, which failed before.

**Cost.** Each stretch waits for the distant witness's round trip, as it did already once an idle moment had let the dial finish. At 100 ms that bounds an archive to 40 MB a second for each shard.
