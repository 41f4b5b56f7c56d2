# An `Update` with several ids can say that its saved commit wrote nothing

**Found by** an independent test of the clients and connectors. It came with the fix for [one-done-id-hides-the-others](one-done-id-hides-the-others.md).

**Promise.** After any error but `ErrUnknownOutcome`, a call wrote nothing. An `Update` with an id ends an unknown outcome with `ErrAlreadyCommitted`, or with `ErrUnknownOutcome` if it cannot find out.

**How it shows.** An `Update` had two ids, in two shards. Its commit was saved, and no reply reached the client for 33 s. By then the second shard was down. The next attempt was told by the first shard that the job was done, yet `Update` gave `ErrUnavailable`.

**Cause.** `repeat` drops its doubt at `ErrAlreadyCommitted`. `forAllIDs` then asks about each id, and returns the error of a question that fails. By the code, an ended context, a freeze or `Close` at that point does the same, within one shard too.

**Fix.** The questions are part of each attempt, so `repeat` sees only an answer about all the ids, and keeps its doubt after any other. A mixture with an id that is too old ends no doubt either. An error of the function no longer causes any question.

**Cost.** None.

**Test.** `test/known/update-denies-its-own-commit`, which must now pass, and `TestAJobIsRepeatedOnlyWhereThatIsSafe`. An independent test of the core found the same bug, as `update-with-two-ids-denies-its-write`.
