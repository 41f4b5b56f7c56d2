# With early commits, a netting update freezes its client

**Found by** an independent test.

**How it showed.** An `Update` of 16,000 records, of which the last was held, stopped its client for 2.3 s. Six of them cost it an unrelated lock. Updates of one client that named the same records did likewise with no holder.

**Cause.** To see whether a request can be offered its values, the session walks its claims. It did so once for each grant in a receipt, and once for each record that an earlier request passed on.

**Fix.** Both places first note all the values, and then look at each request once (`distinct`).

**Test.** `TestWideEarlyCommitsTakeAFewStepsForEachRecord`. With 1,000 records it counts a million steps and half a million without the fix.

**Cost.** One flag in each early request. Asking for no receipt above 256 records would have been simpler, but would take early commits from jobs that have them.
