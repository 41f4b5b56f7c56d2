# `--safe-to-stop` overlooked a broken link

Found by an independent test of operating a cluster.

**How it showed.** With the link between w1 and w2 down, `status --safe-to-stop w0` succeeded, and stopping w0 stopped the shard.

**Cause.** A witness reported only how many peers it heard, which included the one to be stopped.

**Fix.** It names them. A witness is safe to stop only if a quorum of the others remains when those that hear too few of the rest are struck out, again and again. For a node of an earlier release the count gives a lower bound.
`status` notes each missing link, and `NoSpareWitness` does not count a witness that needs every peer that it hears.

**Tests.** `TestAWitnessIsSafeToStopOnlyIfTheRestKeepUpAndHearEachOther`, and a case in `deploy/alerts_test.yml`.

**Cost.** None.
