# A renewal from the owner's backup is refused as expired

**Found by** an independent test of the fix for [narrowed-key-keeps-rights](narrowed-key-keeps-rights.md), which caused it.

**How it shows.** The owner shortened a key's term to 8 s, fell back to an earlier copy of its directory, and renewed the key for two hours. After the 8 s every call was told to ask the owner for a new certificate. 0.4.0 serves that key.

**Cause.** Only the owner's notes count a key's serial. A renewal from older notes has a lower one, so the shards take it for an earlier certificate, and cut it down to the narrower one's prefixes and expiry. They never forget that one.

**Not fixed, and no fix was tried.** Taking the serial from the time of issue would order certificates without notes. But every certificate would then need one, and a client that has one starts a session in every shard. So the credential must also say whether it narrows. The earlier fix stays, since a new key ends this outage, while that bug let a key write where it no longer may.

**Test.** `test/known/old-notes-lock-a-key-out`, which is expected to fail.
