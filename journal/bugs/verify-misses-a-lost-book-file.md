# `verify` said that nothing was missing from a book that had lost a file

**Found by** an independent test.

**How it showed.** With one file of the book deleted, or all but the first, `verify` exited 0 and said that no commit was missing.

**Cause.** It compared only the batches of the files that were there.

**Fix.** It reads the list of unbooked log that the keeper works from. A hole fails, and so does a book that ends over five minutes before the log, which is the alert's limit. Other unbooked log is listed, in place of "none is missing". A running keeper now writes a lost file again without a restart.

**Test.** `TestACheckTellsOfLogThatTheBookLacks`.

**Cost.** `verify` fails while a book that was added later is still catching up.

**Left.** A lost first file is only listed. It looks just like one that `--keep-book` has dropped, and an archive does not record that setting.
