# A long Apply could run after its 54 s

**Found by** an independent reading of [the fix for long writes](credit-lets-reads-pass-writes.md), which caused it. No release had it.

**How it showed.** An `Apply` with long values had waited for credit, and so held its locks and had sent a commit. An outage began before the leader stamped that. After the outage it was saved, however late. Any other `Apply` would have been refused as late.

**Cause.** A plain commit had no deadline in the format. Only an `Apply` and a commit across shards did.

**Fix.** Under rules 5 a commit takes the same deadline, with the same bit, and the session sets it for an `Apply` under locks. A late one is refused like any other commit: the call gives `ErrLate`, and the session releases the locks.
A pin's deadline is ignored, since its home may have committed. The express steps leave a commit with a deadline to the general rules, so the check is written once. Such commits are rare, and wait for a thin link anyway.

**Rejected.** *Send it as a commit across shards.* That needs a leg on a higher shard, and has its home remember the commit.

**Tests.** `TestAnApplyUnderLocksKeepsItsLimitThroughAnOutage`, which showed the write before the fix, and `TestACommitKeepsItsDeadline`. A vector has the new form.
