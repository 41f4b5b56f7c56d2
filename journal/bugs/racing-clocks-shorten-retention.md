# With a majority of wrong clocks, an id can lapse early

Found by an independent test of the core, once. A test of the ledger repeats it.

**How it shows.** Two of five clocks raced, at 4 and 30 times the rate, and a third was 11 s slow. With a retention of 30 s, a `Once` id was paid again after 28 s.

**Cause.** The log's age comes from the times in its certificates, and passes over a signer that is far behind.

**Why no rule about clocks mends it.** If every signer races, nothing in the log shows the true rate, so no rule can help. The last release has that too.
With one slow signer among racing ones, going by the slow one would be safe, and the last release does. But that log is the same as one with right clocks beside a clock that has stopped, in which [no id would ever lapse](one-slow-clock-stops-the-age.md).
The safety argument assumes that rates agree within 1%, and the promise about ids does not.

**Fix.** A [dated id](../dated-ids.md) may still be forgotten early, but its job is then refused as too old. For an undated id this stays a limit of any system.

**Test.** `TestADatedJobIsNotPaidAgainWhileEverySignersClockIsWrong`.
