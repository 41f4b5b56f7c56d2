# An upgrade mixed two conversions, and honest coordinators were convicted

Found by an independent test that followed up leads in the operator's tools.

**How it showed.** Step 4 was killed at one witness between two shards. The operator converted the same copies again, and installed that everywhere. Every witness printed the new hash. After the start the leader
signed a wrong batch, and stood convicted for good.

**Cause.** A conversion took `Once` ids in the order of a Go map, and that order numbers them. So two conversions had the same position and different pages of ids, and a leader that copied pages from several
witnesses lacked some. Nor did step 4 ever look at what the finished shards had.

**Fix.** Records are sorted, so the same copies give the same file, byte for byte. The position has a new label, so that it differs from any that an unsorted conversion had. Each shard keeps the hash of its state
beside its old data, and step 4 refuses another, also when it has nothing left to do.

A shard that the previous release finished has no such hash. Finish that upgrade with the same file.

**Test.** `TestTwoConversionsAreNeverMixed`, which failed before on both counts.

**Cost.** One sort of each shard's records.
