# `history --key` and `audit --job` passed over a forged frame

An independent test of evidence had the drill's liar forge a signature. Only `history NAME` exited 1.

**Cause.** The callers of `Scope.Steps` never looked at `Step.Forged`.

**Fix.** `Steps` returns the first, and both commands fail with it after printing.

**Tests.** `TestAKeysHistoryReportsAForgery` in `history`, and `TestAJobsSearchReportsGapsAndForgeries` in `audit`.

**Cost.** None.
