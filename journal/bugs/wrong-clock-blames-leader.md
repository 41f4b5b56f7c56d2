# A worker's slow clock accused the leader

An independent test of evidence set one worker's clock back by 30 s. The audit and the exhibit called its lone write "overtaken by 28 s", and `--from` missed it.

**Cause.** Both believed the frame's send time. The client knows that no request can overtake by more than the round took, and they did not.

**Fix.** All three use `wire.Overtaken`, with the round that the worker signed. The audit dates a call within that round of its batch's time.
It also knew too late whether a request was in the period, so it follows all and decides when it books one.

**Test.** `TestAWrongClockBlamesNobodyAndLeavesNoPeriod` in `audit`. `TestHowFarWritesWereOvertaken` runs with no report, a prompt one and a late one.

**Cost.** If a worker never reports a reply, it is unknown whether its write was overtaken by more than the tolerance, and the request is dated by its batch.
