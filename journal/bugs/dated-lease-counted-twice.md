# A witness's own delay came off a carried holder's lease twice

**Found by** an independent test of [the fix that dates a carried holder's lease](altered-gateway-keeps-dead-holders-lock.md). No release has the bug.

**How it showed.** Three witnesses ran as processes. For about two seconds, proxies delayed what two of them heard from their peers, by up to 1.2 s. A `run` behind a gateway renewed its lease of 5 s in that time, and was then cut off.
The next holder's job began while the first still ran, in both tries. Without the delay it began 0.8 s after the first had ended.

**Cause.** The slow witnesses stored the renewal late, and its date rightly took that delay off the lease. The third then shared its longer count of the same silence. They moved their start back to its own, and still took the delay off.

**Fix.** When a witness adopts a peer's count, it shortens the date by as much. The lease thus runs from the earlier of the two starts, each of which is safe alone. The fix costs nothing.

**Test.** `TestNoDatedLeaseEndsBeforeItsHolderStopsCountingIt` had no peers. It now has 2,000 more seeds in which one shares its count.
