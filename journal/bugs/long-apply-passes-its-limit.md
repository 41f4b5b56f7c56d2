# A long Apply can run after its 54 s (open)

**Found by** an independent reading of [the fix for long writes](credit-lets-reads-pass-writes.md), which caused it.

**How it shows.** An `Apply` with long values has waited for credit, and so holds its locks and has sent a commit. An outage begins before the leader stamps that. After the outage it is saved, however late. Any other `Apply` would be refused as late.
The caller is told the truth, or that the outcome is unknown. A `Once` id is held throughout, so nothing runs twice.

**Cause.** A plain commit has no deadline in the format. Only an `Apply` and a commit across shards do.

**Not done.** Let a commit take a deadline under rules 5. That needs the ledger, both verifiers and new vectors.

**Test.** `TestAnApplyUnderLocksKeepsItsLimitThroughAnOutage`, which is expected to fail.
