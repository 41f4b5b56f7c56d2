# Two revocations at once left no coordinator

Found by an independent test of the operator's tools.

**How it showed.** The orders against the last two coordinators were submitted at once. Both went through, and every shard was down until the owner enrolled another.

**Cause.** `revoke` checks for a successor before it sends the order, and each took the other's coordinator for that.

**Fix.** It holds the lock `lockledger/revoke-coordinator` from the check until every shard has the order. After 20 s the command says so and goes on without it, or an accomplice could keep a cheat in office.
At first any enrolled key could take that lock, and so bring the race back. Under rules 2 the ledger denies it to all but operators.

**Not chosen.** Having a shard refuse the order against its last coordinator. Nodes may have different versions of the cluster file, so they would replay it differently. Two shards could also each refuse another of the two orders.

An order that names its successor, and that shard 0 refuses if the successor is revoked, would need no lock. It changes a signed operation, which nodes of the earlier release would refuse in the middle of an upgrade.

Evicting the holder frees the lock only when its lease ends, which can be five minutes.

**Test.** The transcript `revoke_both.txtar` and `TestOnlyAnOperatorCanHoldUpRevocations`, which failed before. `test/known/two-revokes-leave-no-coordinator` shows the race that is left, with an operator as the holder, and is expected to fail.

**Cost.** A round more, and one name that workers cannot use. An operator that holds the lock delays a coordinator's revocation by 20 s, and brings the race back. So does the earlier release's command.

**Closed in 0.4.0.** The order [names its successors](../revocation-successors.md). The lock and its timer are gone, and `revoke_both.txtar` is the test.
