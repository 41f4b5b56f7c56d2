# `Close` dropped the commits of jobs that had acted elsewhere

Found by an independent test of [another fix](close-keeps-unsent-commits-locks.md), which caused it. No release had it.

**How it showed.** A worker committed 100 jobs with `Once` ids and 4,000 bytes each. Its context ended, it waited for every `Commit` to return, and it closed the client. A healthy cluster saved one job, where it had saved all. The other 99 would have been done again, though such a commit is to go ahead even if its context ends.

**Cause.** A closing session at once took back every commit that waited for credit.

**Fix.** Commits with ids go on leaving for the first of the two seconds that `Close` waits. Those still unsent then become releases.

**Ruled out.** Never taking them back leaves their locks held. Taking them back as soon as an answer is overdue drops them after one slow round.

**Test.** `TestAClientThatClosesSendsTheCommitsOfItsIDs`.

**Cost.** In an outage their releases leave a second later. A commit that cannot leave within that second is still not saved.
