# A narrowing that was signed offline missed most shards

**Found by** an independent test of the fix for [unused-narrowing-binds-nothing](unused-narrowing-binds-nothing.md), which caused it.

**How it showed.** The owner took `old/` from a key on a machine with no network, and the key's agent ran with the new certificate. With three shards, a copy of the old profile still wrote 7 of 9 names there. Before that fix it wrote none, nor did it when the owner was online.

**Cause.** That fix gave every certificate a serial, so a client could no longer tell a narrower one, and stopped showing it to every shard. The promise was reworded to need a hand-in. But the manual has the owner work offline.

**Fix.** The last bit of a serial's time of issue says whether the owner's notes had a wider certificate that was still valid. A client shows such a one to every shard again. The hand-in stays, since a thief would show nothing. No rule reads the bit, and no format changes.

**Tests.** `TestAnIdleClientShowsItsNarrowerCertificateToEveryShard`, now with an `enrol` that reaches no node, and `TestAShardThatWasDownIsShownTheNarrowerCertificate`.

**Cost.** Each client or command with such a certificate has a session in every shard. [A later fix](unnoted-narrowing-misses-shards.md) marks every certificate that has prefixes.
