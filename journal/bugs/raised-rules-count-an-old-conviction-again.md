# After the rise to rules 6, a late date from 0.6.0 became a second conviction

**Found by** an independent test of [the agreed date](refills-move-a-conviction.md), which caused it together with [dating under a later set](claim-misses-a-conviction.md). No release had it.

**How it showed.** A witness that was refilled under 0.6.0 stated its own, late date. After the rise, two more refills copied that date, and a second claim counted the conviction again.

**Cause.** A later set could date a conviction if that set had rules 6, though the dates that it handed on had never been agreed.

**Fix.** In both verifiers, the accused epoch's own set must have had rules 6. An older conviction that a later set states is listed as undated, as under 0.6.0.

**Test.** The vector "the same, of an epoch before rules 6" in docs/vectors/claims.json.

**Cost.** A cheat from before the rise that comes to light only after it is listed, and not counted.
