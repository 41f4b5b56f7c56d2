# `LeaderKeepsChanging` fired when a scrape was missed

**Found by** an independent reading of the sample alerts, and shown with promtool.

**Cause.** The rule took `increase` of the nodes' highest epoch. If for one scrape only a node that lags was heard, that number fell. Prometheus took the fall for a counter's reset, and counted all of the shard's epochs as new.

**Fix.** Each node's rise is summed minute by minute, and the highest sum counts. Turning the two functions around was not enough: a node that catches up, or starts at 0, passes many old epochs in one step. So a minute counts for 10 at most, and a step from 0 for nothing.

**Test.** The last case of `deploy/alerts_test.yml`, which has all three, beside a shard whose leaders really fail.

**Cost.** A storm must last into a third minute to fire it. Operators must load the new `alerts.yml`.
