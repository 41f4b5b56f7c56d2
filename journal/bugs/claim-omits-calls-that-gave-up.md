# A claim misses calls that gave up unsent

**Found by** an independent test of claims.

**How it showed.** Both coordinators hung for 10 s, and 466 calls with deadlines of 1 s failed. The claim showed 99. `audit` also reported 393 that gave up unsent, of which the claim said nothing.

**Cause.** `tally.expired` keeps the workers' signed counts apart, and `Claimant.Claim` does not copy `ExpiredUnsent`.

**Open.** No fix has been tried.

**Case.** [test/known/claim-omits-calls-that-gave-up](../../test/known/claim-omits-calls-that-gave-up)
