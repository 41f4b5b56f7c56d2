# After a narrower renewal, `List` misses names and `Ping` succeeds with no cluster

**Found by** an independent test of permissions. Near the old certificate's expiry, `Ping` returned nil with every node paused, and `List` took a lagging witness's word.

**Cause.** A probe takes a refusal for a certified answer, and the session had begun to give the same refusal by itself.

**Fix.** That of [late-narrowing-costs-locks](late-narrowing-costs-locks.md). The session refuses no new request by itself, and withdraws no `Try`.

**Test.** `TestOnlyTheLogRefusesATryAfterANarrowerRenewal`.

**Cost.** See that page.
