# An audit misreads the times that 0.4.0's workers signed

An independent test of upgrades found this before it was released. [One page](old-log-with-an-expiry-does-not-replay.md) has its cause, fix, test and cost, with three others of its kind.
