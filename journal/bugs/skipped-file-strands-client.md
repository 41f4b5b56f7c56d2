# A client whose file a shard has skipped never reaches that shard

A file that is copied into a profile counts for every shard, but a shard other than the first may skip it. The client then asked for the end of a set that never served there.
The model missed it because its client always started with the first file. Now it can be given a later one, and without the new rule it makes no progress.

| option | verdict |
|---|---|
| Refuse a second change until every shard has taken the first. | A shard waits for every newcomer. If one dies for good after the first shard has changed, only a second change can free the others. |
| Have every shard take every file. | It blocks in the same way. |
| Take the hand-over that skipped the file, from anybody. | An earlier set has certified it, and its keys may have been replaced because they had leaked. |
| Take it only if the first shard has led the client to the same file. | That is safe, but a client may never use the first shard. |
| **Take it then, or if a witness sends it.** | The client's links lead only to witnesses that it trusts. |

So a client that can reach only gateways must make one call in the first shard.
