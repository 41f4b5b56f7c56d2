# A file name that is not UTF-8 was changed

Found by an independent test that followed up leads in the operator's tools.

**How it showed.** `backup` to a name in Latin-1 exited 0, and no file had that name.

**Cause.** The flag parser passes strings through JSON, which replaces such bytes. Only names, values and ids bypassed that.

**Fix.** One mapper reads every string as it was given.

**Test.** `owner.txtar`, which failed before.

**Cost.** None.
