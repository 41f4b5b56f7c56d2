# `job` gave an earlier use of an id that had just been used again

**Found by** an independent test.

**How it showed.** A dated job was refused, forgotten, issued anew and paid. `job --books` then said `refused`, with status 0.

**Cause.** The keeper caught up only if it found no job. Without a keeper, the log after the book was not searched once the book had the id.

**Fix.** Finding a use ends no search. The reader goes on to the present, and [the one rule](../whole-answers.md) refuses if the book is behind or has a gap after the last use. The keeper itself refuses when it is behind, which protects clients of 0.6.0 too.

**Test.** `TestEachWayOfAskingGivesAllThatWasAcknowledgedOrRefuses` uses an id twice, and the script `books-present` sees the keeper catch up.

**Cost.** Each `Job` waits for the book, up to a second, or three at the main job's rate. It fails while the book is stuck. After a gap, every older job comes with `ErrGap`: the Go client and the command still give it, and an agent does not. Without a book, `job` also replays the log's first span and, with a profile, its last.

**A wrong guess.** The wait was to be spared for ids that cannot have been forgotten. But a book has no id's date, and a job may be dated so far back that it is forgotten a minute after its use. The time of a use therefore proves nothing.
