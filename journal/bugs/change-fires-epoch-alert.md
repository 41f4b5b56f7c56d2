# Every change of members fires `LeaderKeepsChanging`

**Found by** an independent test of monitoring. One change took `lockledger_epoch` from 1 to 8,589,934,593.

**Cause.** The rule took the difference of a number whose upper half is the cluster file's version.

**Fix.** It takes the increase of the lower half, and Prometheus counts the fall at a change as a counter's reset. No new metric was needed. Operators must load the new `alerts.yml`.

**Test.** The last case of `deploy/alerts_test.yml`, in which a real storm just after a change still fires.
