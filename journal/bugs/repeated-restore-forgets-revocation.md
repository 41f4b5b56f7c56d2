# A second local restore of the same backup forgets a revocation

**Found by** an independent test of the operator's tools.

**Promise.** A key keeps its limits and its revocation through a second local restore ([the changelog](../../CHANGELOG.md)).

**How it showed.** A key was revoked in a cluster from `restore --local`. The same backup was restored again, with the first restore's directory in place. `enrol` took the key, and it wrote.

**Cause.** `Lineage.keepers` consults only the stand-in of the backup's own cluster, and not those of later local clusters, though the owner has noted where they are. `CarryEnrolments` finds limits in the same way.

**Open.** No fix has been tried.

**Case.** [test/known/repeated-restore-forgets-revocation](../../test/known/repeated-restore-forgets-revocation)
