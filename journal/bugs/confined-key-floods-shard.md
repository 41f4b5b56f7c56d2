# A confined key's dated ids or deletions can fill a shard

**It is open.** It is what the fix for [confined-key-fills-shard](confined-key-fills-shard.md) left, and that page has its cause and its test.
