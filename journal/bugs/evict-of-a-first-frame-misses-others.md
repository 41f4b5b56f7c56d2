# `evict` misses a client's other sessions if the named one has only a first frame

Found by an independent test of the fix of [evict-misses-rested-shard](evict-misses-rested-shard.md), of which it is a remainder.

**How it shows.** A client takes a lock in a shard that it has left idle for five minutes, and freezes within a second. `evict` of that session exits 0, and the client later commits in another shard. No two holders arise.

**Cause.** Only a second frame shows that a session has the signer that it names.

**What failed.** Going by the first frame. Any process with the same profile can then have a sound client evicted in its place.

**Test.** The last part of `TestEvictEndsTheSessionsThatAClientHasUnderOtherShortIDs` is expected to fail.

**Closed in 0.4.0.** The signer [signs each first frame too](../client-identity.md), and that test passes.
