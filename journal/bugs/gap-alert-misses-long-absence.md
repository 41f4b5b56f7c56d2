# `ArchiveHasAGap` missed a gap after a long absence

Found by an independent reading of the sample alerts, and shown with promtool.

**How it showed.** An archive that returned after two hours, with a new gap, raised no alert. That is when a gap is likeliest.

**Cause.** The rule compared samples within one hour, and all of those already had the gap.

**Fix.** It also compares with the last sample from before that hour. Firing on any gap would never end, since a gap stays until it is rotated out.

**Test.** A case in `deploy/alerts_test.yml`, which failed before.

**Cost.** The rule reads 30 days of one series for each shard.
