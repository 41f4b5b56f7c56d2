# One damaged disk left an upgrade stuck

Found by an independent test of operating a cluster.

**How it showed.** A witness had lost the first sector of its only log. Step 2 called it upgraded, step 3 asked for step 2, and the other nodes were fenced by then.

**Cause.** A shard counted as upgraded if it had a log and no header of format 1. That is also true of damage, of files cut to nothing, and of an empty disk on which the new program has run once.

**Fix.** A shard counts as upgraded only if it opens as a store of today's format and, at a witness, holds a vote or a batch. Any other is fenced as a lost disk, of which a minority is allowed.

**Test.** Three more cases of `TestOnlyAMinorityOfDisksMayBeBad`. The test failed before.

**Cost.** `upgrade --dir` on a damaged witness of format 2 fences it. It has nothing to lose, but its `data/` must then be moved away.
