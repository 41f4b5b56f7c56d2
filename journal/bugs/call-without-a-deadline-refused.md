# A call without a deadline was refused in an overload

Found by an independent test, before any release had it.

**How it shows.** A client writes long values over a slow link, and some of its calls give up unsent. Writes that had no deadline then ended with `context.DeadlineExceeded`, 43 of them in a record of 45 s.
Behind an agent such an `Apply` ended as unknown. The manual says that a call without a deadline is never refused.

**Cause.** `yields` worked out a call's time from its deadline, which gave a negative time for none. A test for brief calls had spared those by chance. That test went,
and a new branch refused every write that has no credit, without asking whether it is hurried.

**Fix.** `yields` spares a call without a deadline by name.

**Test.** `TestAWriteThatHasWaitedForCreditIsRefusedOnlyIfItHasADeadline`.
