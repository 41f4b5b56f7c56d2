# `--size` made a lasting hole in the book after a restart

**Found by** an independent test.

**How it showed.** An archive with `--book --size 100MB` was stopped for 20 s under load. The witnesses still had all the log, but the book lacked 14 s of commits for good, and nothing was logged.

**Cause.** An archive that was behind and over its size jumped to the witnesses' newest checkpoint, since the log before that would be dropped at once. That shortcut was older than the book.

**Fix.** An archive that keeps a book never jumps. It copies all the log, and [drops it once it is booked](log-is-dropped-before-it-is-booked.md).

**Test.** `TestAnArchiveThatIsBehindSkipsLogOnlyWithoutABook`.

**Cost.** Catching up takes as long as the backlog does. The log passes `--size` for as long as copying outruns booking.

**Not taken.** Copying could wait for the book at the size. Then a book that has failed would cost the log too, since witnesses keep it for ten minutes at most.
