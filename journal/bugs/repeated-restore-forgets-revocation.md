# A second local restore of the same backup forgets a revocation

**Found by** an independent test of the operator's tools.

**Promise.** A key keeps its limits and its revocation through a second local restore ([the changelog](../../CHANGELOG.md)).

**How it showed.** A key was revoked in a cluster from `restore --local`. The same backup was restored again, with the first restore's directory in place. `enrol` took the key, and it wrote.

**Cause.** `Lineage.keepers` consults only the stand-in of the backup's own cluster, and not those of later local clusters, though the owner has noted where they are. `CarryEnrolments` finds limits in the same way.

**Fix.** `Lineage.Keepers` also gives the stand-ins of the owner's other local clusters, and their heirs. Every revocation in them is carried over. Of a key's enrolments, the latest by date counts.

**Test.** `TestScripts/restore-stand-ins`.

**Rejected.**

- Going by incarnations, as for the backup's own stand-in. A rehearsal has a higher one than the cluster that serves on, so its old note would lift limits that the owner has set since.
- Heeding stand-ins in a restore from real hosts to real hosts. Anybody on a rehearsal's machine could then bar the real witnesses.
- Having `enrol` ask for every key's limits if another stand-in is gone. Rehearsals are deleted as a matter of course.

**Cost.** A key that is revoked in a rehearsal stays revoked in later local restores, while that directory or one that has learnt from it is in place.
