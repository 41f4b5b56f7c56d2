# The manual's `reverse` skips bad jobs and reverses good ones that shared a commit

**Found by** an independent test of the clients and connectors.

**Promise.** The program reverses the jobs whose ids start with some text. A call can do several jobs at once, each with its own id.

**How it shows.** One commit did `invoice/7` and `payroll/ann`, and another `payroll/bo` and `rent/3`. `reverse CURSOR payroll/` left Ann's salary paid, took the rent back with Bo's salary, and exited 0.

**Cause.** It looks only at `Commit.Once`, which is the first of the sorted `Commit.IDs`. A commit does not say which write belongs to which id, so one that mixes good and bad jobs cannot be reversed, and should stop the program.

**Fix.** It reverses a commit whose ids are all bad. If only some are, it names them and stops before it has reversed anything. That costs nothing.

**Test.** `TestTheManualsProgramReversesEachCommitOnce`.
