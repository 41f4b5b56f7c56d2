# A narrowing that the owner's notes did not show missed most shards

**Found by** reading the fix for [offline-narrowing-misses-shards](offline-narrowing-misses-shards.md).

**How it showed.** An old copy of the owner's directory, with no note of a key, gave it fewer prefixes. The key's client ran with the new certificate, and a copy of the old one still worked in the shards that the client did not use.

**Cause.** `enrol` marked a certificate for every shard only if its notes had a wider one.

**Fix.** It marks every certificate that has prefixes. Marking only those of known keys would have missed the likeliest case, a copy from before the key's first enrolment.

**Test.** `TestAClientShowsEveryShardANarrowingThatTheOwnersNotesDoNot`.

**Cost.** Each client or command of a confined key has a session in every shard, which at first [made waves of commands fail](confined-commands-dial-every-shard.md).

**What was left** is [a bug of its own](unnoted-narrowing-is-not-handed-in.md).
