# A witness that had joined could load the backup again

Found by an independent test of backups and changes of members.

**How it showed.** Two witnesses that had joined a restored cluster lost their disks, and their sites repeated `restore --dir`. The shard opened with no `--vouch`, and lacked an acknowledged write.

**Cause.** Only making first data spent a nonce. A witness that joined, or that copied a restored cluster from its peers, kept its nonce for good. `init --dir` refused a changed cluster file, and `restore --dir` did not.

**Fix.** Both commands refuse a changed file. A witness also spends a nonce that is good for its own cluster, once it is first ready there. A nonce that was drawn for the next restore is not such a one.
Spending it at the start would be simpler, but a site that starts its witness before `init` by mistake would need the owner again.

**Tests.** The transcript `restore-newest.txtar`, and `TestReadersGetWhatOnlyWitnessesThatHaveLeftHave`.

**Cost.** None.
