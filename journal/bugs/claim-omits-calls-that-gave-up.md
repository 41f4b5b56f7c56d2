# A claim misses calls that gave up unsent

**Found by** an independent test of claims.

**How it showed.** Both coordinators hung for 10 s, and 466 calls with deadlines of 1 s failed. The claim showed 99. `audit` also reported 393 that gave up unsent, of which the claim said nothing.

**Cause.** `tally.expired` keeps the workers' signed counts apart, and `Claimant.Claim` does not copy `ExpiredUnsent`.

**Fix.** The claim counts those calls under REQUESTS and UNKNOWN, on the day of their report, and under the coordinator that owed their session's last answer.
They are not LATE, since the log does not say how long each waited. A column of their own would have changed the file's format and both verifiers.

**Test.** `TestAClaimHasTheCallsThatGaveUpUnsent`. The fix costs nothing.
