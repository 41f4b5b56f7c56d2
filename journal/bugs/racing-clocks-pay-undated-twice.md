# Fast clocks had an undated job paid twice within the retention

**Found by** an independent test of the limits that the manual admitted.

**How it showed.** Two of three witnesses' clocks ran ten times too fast. With a retention of 120 s, a repeat after 30 s was paid.

**Cause.** The log ages by its signers' time of day, and ids were forgotten by that age. [An earlier attempt](racing-clocks-shorten-retention.md) had left this as a limit.

**Fix.** The fix and its cost are those of [undated-job-done-twice](undated-job-done-twice.md). Fast clocks now only have dated jobs refused early, and deleted records forgotten early, which [lets no stale write through](deleted-record-is-new-again.md). Having witnesses sign a monotonic time would have changed the certificate, and left fast oscillators.

**Test.** `TestAnUndatedIDIsNeverForgotten` ages the log by four retentions, which is all that a fast clock can do.
