# One prefix can fill a shard for all

**Found by** an independent test of permissions.

**How it showed.** A confined key imported about 1,200 values of 60 KB into nodes of 200 MiB. The shard became full, and another bank could neither pay with a `Once` id nor make room. The manual admits this.

**Cause.** A shard has one `full` flag for every key, and credentials carry no quota of bytes.

**Fix.** Under rules 4 (`FillersStopFirst`) a shard counts what all writes have added, and what each confined key's have. When it becomes full, the fillers are the keys with an eighth of the whole, and half as much as the largest. Only they are refused, until the others have added a sixteenth more. A confined key may also take only seven times the room for undated ids that it leaves free.

**Not built.** A quota in the credential is a new flag, and helps nobody who leaves it out. A fixed share would refuse one bank that rightly has most of a shard. So would any limit by this count, which overstates a key whose records others delete. That is why the count only gives room, above the witnesses' limit.

**What is left.** The others' room is bounded, so the owner must still delete the filler's records or add memory. A second key of the same tenant can use that room up. Dated ids and deleted records were not counted at first: see [confined-key-floods-shard](confined-key-floods-shard.md). The counts start at zero after an upgrade or a restore.

**Test.** `TestOtherKeysGoOnInAShardThatAConfinedKeyHasFilled`, `TestAConfinedKeyLeavesOthersRoomForUndatedIDs`.

**Cost.** A few additions for each write. Records can pass their limit by a sixteenth, which is 3% of a node's memory. Checkpoints have 49 bytes for each confined key that has written.
