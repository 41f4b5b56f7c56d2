# A witness could not replay its own log

Found by an independent test of [the allowance](large-reads-kill-every-witness.md), before any release had it.

**How it showed.** After a clean stop a witness failed at every start, with "its entries are not those that the rules give". In one run all three did. It took a full share of requests,
a job that was repeated under a spent id, and a request within a few bytes of the limit.

**Cause.** The allowance weighed a request by the values of its records, among them the 12 bytes of a spent id's. That record has lapsed: a running node may still have it, and a snapshot
leaves it out. So a restarted node admitted what the leader had refused.

**Fix.** Both rules that weigh a request ask one function, which leaves ids out. The older of the two always did.

**Tests.** `TestALapsedRecordCountsForNothingAtTheLimit` moves a request across the limit, and failed before. Random logs had not found it, since a difference shows only at a limit.
So the random tests of undo, snapshots, lanes and shards now also compare every sum that a limit is checked against. With 48 seeds they found no other difference.

**Cost.** None.
