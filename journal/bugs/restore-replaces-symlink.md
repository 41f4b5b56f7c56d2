# `restore --local` deleted a symbolic link, and restored beside it

Found by an independent test that followed up leads in the operator's tools.

**How it showed.** The cluster landed on the link's disk and not on its target. Into a mount point or `.`, all the work was done and the last step failed.

**Cause.** The cluster was built beside the directory and renamed over it, and a rename follows no link and replaces no mount point.

**Fix.** It is built inside the directory, and its parts are moved up with the cluster file last. Resolving links first would have left the other two cases.

**Test.** `owner.txtar`, which failed before.

**Cost.** A failed restore leaves an empty directory. One that is killed during the last renames leaves a part, which `up` refuses.
