# `enrol` appeared to lower the role of a key that `up` had made

Found by an independent test that followed up leads in the operator's tools.

**How it showed.** `enrol --role reader` for a local cluster's worker exited 0, and the key still wrote.

**Cause.** `enrol` refuses to lower a role by its own notes, and a local cluster issued its three certificates without any.

**Fix.** The notes belong to the package that keeps the owner's directory. A local cluster writes them when it is made or restored, and when it is opened, which covers those of earlier releases.

**Test.** `owner.txtar`, which failed before.

**Cost.** None.
