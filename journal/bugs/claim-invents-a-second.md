# Claim invents a second (open)

Found by an independent review of what the journal and the manual admitted.

**How it shows.** If most witnesses' clocks are wrong by different amounts, a claim can count seconds in which the provider served.

**Cause.** Statements are joined by their witnesses' own dates. Two witnesses that were each cut off for 10 s, 20 s apart, gave 8 unserved seconds in a shard that never stalled.

**Test.** `TestWrongClocksJoinNoTwoWitnessesOwnOutages`, which is expected to fail. No fix has been tried since the review.
