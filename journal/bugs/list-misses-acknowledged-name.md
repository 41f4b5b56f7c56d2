# `List` missed a name whose commit across shards was acknowledged

Found by an independent test of what this journal had left open.

**How it showed.** A transfer made a record in a shard that failed just then. `Commit` returned nil. When the shard was back, `list` lacked the name and `get` had its value.

**Cause.** A transfer is saved once its home has decided. Until the other shard has the write, the record there is only pinned, and the index has only written names.

**Fix.** A listing asks each shard but the first for its pinned records under the prefix, and asks their homes which of those they have decided to make or delete. It waits until the homes owe
none of them, and then takes its batch. A transfer that is undecided or only changes values is not waited for.

| option that lost | why |
|---|---|
| Acknowledge only once every pin is written | Another caller can still be told `ErrAlreadyCommitted` before that. |
| Read every pinned name | It waits for locks that may be held for minutes. |
| Add the decided names without waiting | A witness's newest batch can be undone, and the name would then never exist. |

**Test.** `TestListHasATransferWhoseOtherShardWasDown`, which failed before. It has a record that is made, one that is deleted and one that stays undecided.

**Cost.** With several shards a listing takes one more round and a scan of the locks, and can wait for a dead worker's lease. It needs witnesses of this release.
