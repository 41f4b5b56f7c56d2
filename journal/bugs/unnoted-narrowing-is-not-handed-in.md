# `enrol` did not hand in a narrowing that its notes did not show

**Found by** reading the fix for [unnoted-narrowing-misses-shards](unnoted-narrowing-misses-shards.md), and shown by an independent test.

**How it showed.** A copy of the owner's directory from before a key's first enrolment gave it 6 s in place of an hour. Its client ran with the new certificate. After that had expired, a copy of the old one still made 8 of 12 writes, on a cluster of 32 shards. With the owner's own directory it made none.
Fewer prefixes likewise bound nothing until a client ran with them.

**Cause.** `enrol` took the certificate for the key's first, or for no shorter than the last. So it did not hand it in, and marked it for every shard only if it had prefixes.

**Fix.** `enrol` hands in every certificate that has any limit, whatever its notes say. If it cannot, it says so, and prints the command for an operator.

**Cost.** Such an `enrol` takes 3 s if it reaches no node, where it took under 0.1. That holds for a key's first certificate too, and in an outage it is 5 s.
The certificate is written first, but a script that then copies it to the worker does so that much later.

**Tried, and not kept.** Also marking each certificate with an expiry, so that its client shows it to every shard. A client that used two records on 32 shards then had 170 open files, where it had 25.
The same cost for confined keys had just [made commands fail](confined-commands-dial-every-shard.md). The promise does not rest on it, since whoever has the key need never run that client.

**Test.** `TestEnrolHandsInANarrowingThatTheOwnersNotesDoNotShow`, which had been an expected failure. The test in which a client shows such a certificate now enrols while the nodes are down, or nothing would be left for the client to do.

**A case that is not this bug.** A shorter certificate that expires during an outage, before any shard has seen it, leaves the longer one in force, since a running client then goes on with its last. But `enrol` had said that the shards were not told, and an operator's hand-in ended the longer one even after that expiry.
