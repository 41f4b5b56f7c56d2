# failovers-hide-a-held-write

An independent test with an altered coordinator found it. Two coordinators held a write for 10 s with no record.

**Cause.** Each epoch restarted all debts.

**Fix.** Offers, expiries and parcels remember the leaders that left them, and each gets a record after two epochs and a second. An old debt deposes nobody, or each successor would fall. The cost: two honest leaders that fail in a row can get a record.

**Test.** `TestFailoversWipeOutNoDebt`. [excuses.md](../excuses.md) has the shared cause and what is left.

**Still open.** The delay is recorded, but the later reads keep their place ahead of the write. `TestFailoversPutNoLateReadAheadOfAWrite` shows that.
