# A proposal of deletions takes far more memory than its length (open)

**Found by** reading, and measured by an independent test of the fixes against cheating leaders.

**How it shows.** A listed coordinator's key sent a witness four proposals for a past epoch, each with a parcel of 12 MiB of deletions. With a budget of 512 MiB, the witness went from 36 to 410 MiB. It kept no evidence, since the bodies did not match their hashes. The sender need not lead.

**Cause.** A body is decoded whole before its hash or its parcels' certificates are checked, and a deletion grows from 2 bytes to 32. The budget counts the encoded length.

**Not tried.** A limit on a body's writes would be a new rule, and could strand a parcel that its shard has certified. Leaving a parcel's facts encoded until its certificate is checked would need no rule.

**Test.** `TestAProposalOfDeletionsDoesNotSwell`, which is expected to fail.
