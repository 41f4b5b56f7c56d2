# Behind an agent, a call outlived its deadline in a change of members

**Found by** the independent record, once: an `Apply` returned 1.4 s after its context had ended. It was never released.

**Cause, by reading.** One call fetches a hand-over for all that need it, and the others waited for it on a plain mutex. The run was not repeated, so this may not be the only cause.

**Fix.** They wait only until their contexts end. A call whose time is up no longer leaves the agent or blames it.

**Test.** `TestACallWaitsForAnothersHandOverOnlyUntilItsDeadline`.
