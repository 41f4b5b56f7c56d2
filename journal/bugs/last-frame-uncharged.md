# Honest nodes disagreed on whether a session was dropped

Found by a fresh seed of the simulator, 1273510508, in an independent check. No release had it.

**How it shows.** An honest witness refuses an honest leader's batch, since its entries differ. It takes a key that has left far too much unread, and nodes that differ in which express steps they take.
Each node chooses those for itself, so real ones may differ.

**Cause.** A session's quota is brought up to date before each general operation, and when the next frame begins. A batch's last frame has no next one, so its session stayed charged as of its last general operation.
The end of the batch then weighed another session of the same key against that sum. One node dropped it and another did not. The roots were still equal, and differed a batch later, when a stalled grant fitted on one node only.

**Fix.** The last frame's session is charged when the operations end, as every other is.

**The rest of its kind.** A quota is read when a frame begins, by a general operation, and after the last frame. A charge now comes before each. An express step adds what is not yet charged to its own check. Rules 1 to 4 take no express operations.

**Why the random tests missed it.** Their worlds seldom drop a session, and the last frame must be the one that passes the limit. Sixty more seeds with one key and lower limits still passed.

**Tests.** `TestTheStepsOfABatchsLastFrameDecideNoDrop` has the case. `TestExpressStepsChangeNothingThatARootLeavesOut` plays random logs near the limits, and compares the drops and quotas of both kinds of step after each batch. Both fail without the fix.

**The simulator now shows this kind at once.** Comparing the quotas after each batch would not have: they were equal again by then, unless a drop had differed. So a ledger also sums up the quotas *at each place where a limit reads them*,
and beside those the accounts, the drops, and the entries of releases, which no part has. Honest nodes must agree on all that after each batch, and every run has nodes with express, general and mixed steps.
Without the fix, 2 of the first 12 ordinary seeds fail, where 1 in 1,500 did. A release that leaves its record's age unchanged fails all 12. Leaving out the charge before a general operation fails none.
