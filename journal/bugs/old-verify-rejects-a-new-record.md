# Under rules 5, a new worker saves records of overtaking that 0.6.0 rejects

Found by an independent test of the fix of [altered-coordinator-stale-log-hides-overtaking](altered-coordinator-stale-log-hides-overtaking.md), which had caused it. No release had it.

**How it showed.** After an outage of a minute in a cluster of 0.6.0, new workers saved records that the new `verify` called valid. That of 0.6.0 said that they break no rule.

**Cause.** The fix gave a receipt from a stale log a new meaning under any rules, so a program stored what the cluster's rules did not allow.

**Fix.** That part is removed. From rules 6 no such receipt is certified, and under rules 5 a leader could get round it.

**Test.** The vector "hidden by a stale log" is refused by both verifiers, as by 0.6.0's. `TestAStaleLogHidesNoOvertaking` has lost its row for rules 5, which tested only that part.

**Cost.** The simplest form of that cheat leaves no record until the rules rise.
