# A confined key's dated ids or deletions stopped the other keys

**Found by** the fix for [confined-key-fills-shard](confined-key-fills-shard.md), which left it.

**How it showed.** In the ledger, a confined key spent dated ids, or made and deleted records, and the shard became full. Another key's job was refused too.

**Cause.** What lapses was left out of each key's count, since nothing says whose it was when it goes. So the shard found no filler.

**Fix.** Those bytes are counted by periods of one retention, and the larger of the last two counts. That is never more than the shard held at once. A record that is deleted again within a period counts once. An owner for each id would be exact, but would make every id larger.

**Test.** `TestOtherKeysGoOnAfterAConfinedKeysFlood`, which also checks that the others' room is bounded, and that the count ends.

**Cost.** 24 bytes for each confined key in checkpoints. A key can pass for a filler for up to two retentions after its flood. The others' room is a sixteenth, as before.
