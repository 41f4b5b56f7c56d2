# `audit --job` did not say where an archive ends

**Found by** an independent test of the operator's tools.

**How it showed.** Offline it printed "attempt 1 of 1", though the attempt that paid came after the archive's end.

**Cause.** It reported gaps within the log and a stalled cluster, but not that the witnesses had not been asked.

**Fix.** It then names the last batch that it has searched: in its text, in JSON, and in the error for a job that is not found.

**Tests.** `TestAnExhibitHasTheAttemptThatIsNotArchivedYet`, and `TestScripts/dispute` for what the command prints.

**Cost.** One more line of output.
