# An exhibit left out the attempt that paid

An independent test of evidence found it with a first attempt in the archive, and a second that was not yet.

**Cause.** The witnesses' log was searched only if the archive had no attempt.

**Fix.** With a profile it is always searched.

**Test.** `TestAnExhibitHasTheAttemptThatIsNotArchivedYet` in `audit`.

**Cost.** Each such search also replays from the archive's last state to the present.
