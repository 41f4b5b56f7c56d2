# A narrowing that the owner's notes did not show missed most shards

**Found by** reading the fix for [offline-narrowing-misses-shards](offline-narrowing-misses-shards.md).

**How it showed.** An old copy of the owner's directory, with no note of a key, gave it fewer prefixes. The key's client ran with the new certificate, and a copy of the old one still worked in the shards that the client did not use.

**Cause.** `enrol` marked a certificate for every shard only if its notes had a wider one.

**Fix.** It marks every certificate that has prefixes. Marking only those of known keys would have missed the likeliest case, a copy from before the key's first enrolment.

**Test.** `TestAClientShowsEveryShardANarrowingThatTheOwnersNotesDoNot`.

**Cost.** Each client or command of a confined key has a session in every shard.

**What is left.** Without a note of the longer certificate, `enrol` cannot know that a term is shorter, and so does not mark one that has only an expiry. Nor does it hand in what it takes for a key's first certificate. Doing either always would give every client a session in every shard, or cost each offline `enrol` 5 s. We tried neither. An operator can hand in any certificate, and the manual says when to.
