# 0.4.0 and its successor link to each other

An independent test of upgrades found this before it was released. [One page](old-log-with-an-expiry-does-not-replay.md) has its cause, fix, test and cost, with three others of its kind.
