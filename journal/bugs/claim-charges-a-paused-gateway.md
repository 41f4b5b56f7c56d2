# A claim charges the provider with a paused gateway

**Found by** an independent test of claims. A gateway was paused 25 times for 300 ms, and the claim held 8 to 78 late replies against a provider that nobody had touched.

**Cause.** A session notes a stall when it reads the clock at the start of a turn. Four of the gateway's calls set the time without that. If one of them came first after a pause, it closed a lap that spanned the pause and reported none.
The pause went into the next lap, of 0.1 ms, and the audit cut it down to that length.

**Fix.** Every reading of the session's clock goes through `wake`. The calls no longer take the time as an argument. It costs a gateway one more reading of the clock for each bundle.

**Test.** `TestABundleMadeFirstAfterAStallReportsThatStall`.

**What failed.** Two tests in the simulator passed without the fix, also with the leader's replies held back until after the pause. We did not find out why, and test the session by itself.
