# `--size` dropped log that the book had yet to read

**Found by** an independent test.

**How it showed.** The book's folder was read-only for half a minute while 200 MB of log arrived. The archive said that the book would be tried again, and deleted the log that it needed. A statement then stopped after 1 of 41 payments.

**Cause.** Rotation did not know of the book, for `--keep` as for `--size`.

**Fix.** Before it drops a span, rotation asks for the first batch that the book lacks. The answer comes from the index and the book's directory, so it is right at a start and after a file is lost. If the directory cannot be listed, nothing is dropped. The archive logs that it is keeping more, and `ArchiveOverItsSize` fires.

**Test.** `TestRotationKeepsTheLogThatTheBookNeeds`, `TestABookThatCannotBeWrittenShowsItsLagAndKeepsItsLog`, and the alert's case in `deploy/alerts_test.yml`.

**Cost.** With `--book`, `--size` is no longer a hard limit. A book that nobody mends lets the log fill its disk, and the archive then stops. Three alerts come first.

**Left.** Hours that `--reply-time` has yet to count hold no log back. An hour is counted 12 minutes after it ends, so that would always keep over an hour of log, whatever the size. A claim names the log that it lacks.
