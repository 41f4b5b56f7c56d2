# A crowd of feed readers sticks at a large commit

**Found by** an independent test of the change feed.

**How it showed.** One commit deleted 256 records of 64 KiB while 300 readers followed. None got past it, and none got an error, while the witnesses sent 9 GiB in 45 s.

**Cause.** A witness rebuilds a large page for each part, and answers `NotYet` to a question that waited 400 ms. The reader then discards its parts and starts again at another witness, which sustains the load.

**Open.** No fix has been tried.

**Case.** [test/known/feed-readers-never-pass-a-large-commit](../../test/known/feed-readers-never-pass-a-large-commit)
