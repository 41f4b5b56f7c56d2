# Claim invents a second

Found by an independent review of what the journal and the manual admitted.

**How it shows.** If most witnesses' clocks are wrong by different amounts, a claim can count seconds in which the provider served.

**Cause.** Statements are joined by their witnesses' own dates. Two witnesses that were each cut off for 10 s, 20 s apart, gave 8 unserved seconds in a shard that never stalled.

**Fix.** A witness whose clock is over 400 ms from the middle one of its shard dates its seconds by that middle. Two seconds of one date then overlap in real time.

**Test.** `TestWrongClocksJoinNoTwoWitnessesOwnOutages`. The fix costs nothing.

**What failed.** Counting a peer as heard only if its clock agrees also ended the false seconds. But it lost all of a real outage in which no two clocks agreed, which another test demands.

**Left.** By reading, witnesses that hear different peers can find different middles, if most clocks are wrong as well.
