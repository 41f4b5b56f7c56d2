# A narrower certificate bound nothing until it was used

**Found by** the fix for [narrowed-key-keeps-rights](narrowed-key-keeps-rights.md), which left it.

**How it showed.** The owner took `bank-9/` from a key. Nobody used the new certificate, and a copy of the old profile went on writing there.

**Cause.** Only the key's own client told the shards, and a thief would not. To tell them all, each command of a narrowed key also left a session in every shard.

**Fix.** A certificate is an order, which an operator's session hands to every shard (verb 24, rules 4). `enrol` does that itself, with an operator's key that exists only in its memory. It does so whenever its notes show a wider certificate, and whenever a known key is given prefixes, since the notes may lack one. Only the present owner's signature counts, or a former owner could end any key.

**What no fix can do.** While the owner's machine is cut off, the cluster is in the same state whether or not the owner has signed. Somebody must carry the file, as for a revocation. `enrol` then says so, and `revoke` takes the certificate. This fix also stopped clients from going round the shards, which was [a mistake](offline-narrowing-misses-shards.md).

**Test.** `TestANarrowerCertificateBindsEveryShardThoughNobodyUsesIt`, `TestAnOperatorHandsInWhatTheOwnerCouldNot` and a row of `TestNoWayToActOrReadOutlastsItsCredential` on real processes, and `TestOnlyAnOperatorHandsInOnlyTheOwnersNewestCredential`. The script that showed the bug passed unchanged.

**Cost.** A verb. Such an `enrol` dials the cluster's nodes, and can take 5 s if they are out of reach.

A certificate from an owner who lacked the note of the wider one [still bound only where it was used](unnoted-narrowing-misses-shards.md).
