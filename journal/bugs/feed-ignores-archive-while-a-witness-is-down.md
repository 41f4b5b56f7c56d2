# The feed ignored its archive while a witness was down

Found by an independent test of the fix for [a false gap](feed-calls-a-restart-a-gap.md), which caused it.

**How it showed.** One witness of three was stopped. `changes --archive` said that the cluster did not answer, though the archive had the commits.

**Cause.** The reader turned to the archive only after a gap, and a gap now took the word of every witness.

**Fix.** It turns to the archive on a majority's word. If that lacks the commits too, it waits for the absent witness, as any reader does.

**Test.** `TestAReaderWithAnArchiveWaitsForNoAbsentWitness` covers the majority's word. The whole command was checked only by a script, on real processes.

**Cost.** A true gap takes one more round of questions.
