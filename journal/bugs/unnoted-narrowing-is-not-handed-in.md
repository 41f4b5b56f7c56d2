# `enrol` does not hand in a narrowing that its notes do not show (open)

**Found by** reading the fix for [unnoted-narrowing-misses-shards](unnoted-narrowing-misses-shards.md), and shown by an independent test.

**How it shows.** A copy of the owner's directory from before a key's first enrolment gave it 6 s in place of an hour. Its client ran with the new certificate. After that had expired, a copy of the old one still made 8 of 12 writes, on a cluster of 32 shards. With the owner's own directory it made none.
Fewer prefixes likewise bind nothing until a client runs with them.

**Cause.** `enrol` takes the certificate for the key's first, or for no shorter than the last. So it does not hand it in, and marks it for every shard only if it has prefixes.

**Tried.** `enrol` handed in and marked every certificate that has any limit. That ended the bug in the same script. The tests of the commands and of credentials passed, but for two that expect no hand-in, and the rest were not run. So the fix did not fail. It was held back for lack of time to test a change that burdens every key with an expiry:

- Each `enrol` that reached no node took 3 s, where it took under 0.1. Most owners are offline, and they would still need an operator.
- A client that used two records on 32 shards had 170 open files, where it had 25. The same cost for confined keys had just [made commands fail](confined-commands-dial-every-shard.md).

**Test.** `TestEnrolHandsInANarrowingThatTheOwnersNotesDoNotShow`, which is expected to fail. It also checks that an operator can hand the certificate in.

**A case that is not this bug.** A shorter certificate that expires during an outage, before any shard has seen it, leaves the longer one in force, since a running client then goes on with its last. But `enrol` had said that the shards were not told, and an operator's hand-in ended the longer one even after that expiry.
