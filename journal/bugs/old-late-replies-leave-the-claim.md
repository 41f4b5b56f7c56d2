# Late replies from before the upgrade leave the claim

An independent test of upgrades found this before it was released. [One page](old-log-with-an-expiry-does-not-replay.md) has its cause, fix, test and cost, with three others of its kind.
