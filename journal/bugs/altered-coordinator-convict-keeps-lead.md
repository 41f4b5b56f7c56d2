# A convict kept its other shards

Found by an independent test of evidence.

**How it showed.** Both coordinators had crashed several times. One forked in shard 0, and 30 s later still led another shard beside a ready, honest standby.

**Cause.** Replacing a convict waited for the same rest as moving a shard back to its own coordinator: 10 s, doubling with each failure ever, up to 43 minutes. The provider can run that count up.

**Fix.** After a conviction every other coordinator is tried at once. One that then fails waits the reprieve, 2 s doubling to a minute. An epoch of over two minutes forgives all failures but the last.

**Not chosen.** No wait at all, or none after a restart. A coordinator that answers and never leads could then stop the shard, and it chooses its own boot number.

**Test.** `TestACheatMakesWayHoweverOftenTheOtherHasFailed`.

**Cost.** With a convict and a broken standby, a failover is tried each minute.
