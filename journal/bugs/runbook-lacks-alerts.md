# The alerts send their reader to a runbook that does not name them

Found by trying a deployment of 0.6.0 as a new user would.

**How it showed.** `alerts.yml` points to operations.md, which named none of `NoWitnessReports`, `ShardHasNoWitness`, `ShardFull`, `NodeNotReady`, `MarkerLost`, `NoStandbyCoordinator`, `LeaderKeepsChanging` and `ArchiveHasAGap`. A count found six more.

**Cause.** A test held the alerts to the metrics, and none held them to the manual.

**Fix.** The runbook begins with a table of them.

**Test.** `TestTheManualSaysWhatToDoAboutEachAlert`.

**Cost.** None.

The same try found that the guide to deploying lacked the book, that for-operators.md asked `--safe-to-stop` of any node though it is for witnesses, and that client.md did not list all outcomes of a stopped batch. Those sentences are mended too.
