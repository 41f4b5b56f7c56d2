# A site could begin a restored cluster twice

Found by reading the code.

**How it showed.** After a second restore, a site took the owner's files of the first again, and made that cluster's first data once more. With every site doing so, its tokens would be issued again.

**Cause.** The file `initialised` named only the latest cluster.

**Fix.** It names them all.

**Test.** The transcript `data.txtar`, which failed before.

**What remains.** A site that has lost that file too, with its whole directory, cannot be told from a new one: it has the same key, files and backup, and the owner is offline. The manual says to have the owner sign again.

**Cost.** None.
