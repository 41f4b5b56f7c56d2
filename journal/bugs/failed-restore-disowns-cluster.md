# After a failed restore, the owner could neither revoke nor enrol

Found by an independent test that followed up leads in the operator's tools.

**How it showed.** `restore --out` failed on a directory that could not be made. The old cluster ran on, but `revoke` and `enrol` signed for one that did not exist, and exited 0.

**Cause.** `cluster.json` was replaced first, because it was also the record that the incarnation is spent.

**Fix.** Those are two files now. The incarnation is reserved as `cluster-N.json`, then `--out` is written, and `cluster.json` changes last.

**Test.** `owner.txtar`, which failed before.

**Cost.** A restore that fails halfway through `--out` spends an incarnation, of 65,535.
