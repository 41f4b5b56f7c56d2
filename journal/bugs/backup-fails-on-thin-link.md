# A backup of one small shard failed at 640 kbit/s

A test drawn from public reports about other systems found it. A reply of 512 KiB takes 6.5 s there, and had 3. The cause, fix and test are those of [slow-link-many-shards](slow-link-many-shards.md).
