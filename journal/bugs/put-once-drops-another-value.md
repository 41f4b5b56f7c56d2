# `put --once` exited with 0 and dropped another value

**Found by** an independent test of jobs and ids.

**How it showed.** After `put a 100 --once X`, both `put a 250 --once X` and `delete a --once X` exited with 0 and wrote nothing. `add` and `run` passed for repeats of each other in the same way.

**Cause.** These commands hold locks, and a memo under held locks had no digest of its changes. Such a memo fits any job on the same records.

**Fix.** `put` and `delete` give the digest that the same `Apply` would, through package `foreseen`. `run` gives a digest of its own. That leaves out the program's arguments, since hosts that share a job may give it different ones.

**Test.** `once.txtar` in `TestScripts`.

**Cost.** A repeated `put` whose value differs each time, such as the time of day, now exits with 1.

**What was left,** until [update-passes-for-apply](update-passes-for-apply.md). A memo with no digest still fits any changes. `Update` and `Commit` do not know theirs beforehand, and a retry may rightly compute other values. If such a memo fitted no `Apply`, a job that was retried across the upgrade, or after its program had moved from `Update` to `Apply`, would be told to take a new id, and would be paid twice.
