# Upgrading an old local cluster made its owner forget a restore

Found by an independent test that followed up leads in the operator's tools.

**How it showed.** A local cluster of format 1 was moved to hosts as incarnation 1. Somebody opened the old directory with `up`. The next restore signed incarnation 1 again, and a token fell.

**Cause.** The upgrade signs a lower tolerance, and saved the result over the owner's `cluster.json` without reading it. That file was the only record of the newest incarnation.

**Fix.** The upgrade leaves an owner's file of another cluster alone, and a restore also keeps each new file as `cluster-N.json`. Either would do for new restores; the first also protects directories that an earlier release wrote.

**Test.** `TestAnUpgradeLeavesALaterIncarnationWithItsOwner`, which failed before.

**Cost.** None.
