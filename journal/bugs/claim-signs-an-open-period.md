# A claim is signed for a period that has not ended

**Found by** an independent test of claims, as a lead.

**How it showed.** `claim` took a `--to` in the future, and signed figures for all of that period.

**Cause.** Nothing compared the period with the present.

**Fix.** The period now stops at the present, and `claim` says so. One that has not begun is refused.

**Test.** `TestAClaimProvesTheProvidersOutageWithoutTheLog`. The fix costs nothing.

**Left.** The same lead had outages of 8.8 and 10 s counted as 6 and 7. That was not reproduced. With both coordinators paused for 10 s, four claims counted 8, 9, 9 and 9. The second and fourth outages ended with a change of leader. With the only coordinator killed and another started, five outages of 8.8 to 9.1 s each counted 8.
