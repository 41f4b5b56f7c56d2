# A restore enrolled removed nodes again

Found by an independent test of changes of members.

**How it showed.** A witness and a coordinator were replaced after a backup. A restore with a new owner's key, and the newest file as `--cluster`, signed certificates for both removed keys.

**Cause.** `--cluster` served only to recognise the backup. The plan barred revoked keys, and not removed ones.

**Fix.** The plan starts from [the newest file](restore-takes-back-the-retention.md), and refuses a key that any known file has removed, as `members change` does.
A directory that has recorded an older file again has an order in doubt, and so is asked for `--cluster`.

**Test.** The transcript `restore-newest.txtar`.

**Cost.** None.
