# A new coordinator's second request stopped a witness

Found by fresh seeds of the simulator, 62500572 and 62500644. No release had it.

**How it showed.** While an order that adds a coordinator was under way, a witness stopped with an index out of range.

**Cause.** A request for the log may [wait for the same peer's read](standby-waits-for-loading-witnesses.md), and was then taken up as any message is. But a node that only the order lists is served by a way of its own,
since the witness's file has no key for its number. Until then only clients' requests had ever been taken up again.

**Fix.** A request that has waited goes the way that it first came.

**Test.** `TestANewcomersSecondFetchWaitsForItsFirst`, which stops the witness without the fix.
