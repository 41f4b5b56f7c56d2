# A release was taken for an early commit

`Update` could return nil with nothing written. Its goroutine found the grant not yet certified, and was then starved of processor time. Meanwhile the grant came, `WithMaxHold` took it back, and the release was certified.
A request ends without an error after a release as after a commit, and the early run read that as success. A second reading of the code found it. The simulator could not, since its workers have no `WithMaxHold`.

A certified run avoids the race by marking its grant as ending, which stops the timer from acting. An early run cannot, since a stale one needs the timer for its second run.
So the run now asks the session which operation ended the request. `TestAnUpdateWhoseLocksGoBackJustBeforeItsCommitIsNoSuccess` starves the goroutine inside its context's `Err`.

The same reading found three smaller faults, each of which failed its test first:

- A function that had outrun `WithMaxHold` on a false value was run again, though its locks were gone.
- A void receipt was reported only if its last part had a grant, but functions run on any part. A leader could add an empty part, stage a crash, and leave no report.
- `Result.Version` read a record's floor through a pointer that the session sets when the ticket ends. Once `Apply` returned before its pins were written, that was a data race.
