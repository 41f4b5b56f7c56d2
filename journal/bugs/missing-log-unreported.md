# Three readers left out a payment, and reported no gap

An independent test of evidence lost the log of one payment. `audit --job`, `history --key` and `history --from` exited 0 with no word of it.

**Cause.** `Scope.Steps` told its callers nothing of what it had read, and `--from` turned off the warning about the log's start.

**Fix.** `Steps` returns its runs, and whether it reached the present. All three print each gap, and a start that may be later than was asked for. `history --key`, `audit --job` and `audit` also say when the witnesses could not show the log's end, which `audit` had ignored.

**Tests.** `TestAJobsSearchReportsGapsAndForgeries` and `TestAnAuditSaysWhenItMayNotHaveTheEnd` in `audit`, and `TestAHistorySaysWhichLogItLacks` in `cli`.

**Cost.** None.
