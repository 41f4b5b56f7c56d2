# A renewal can overwrite a newer cluster file

**Found by** an independent test of renewals.

**How it showed.** An agent had saved version 2 of the cluster file after all nodes were replaced. The owner, who had not yet recorded that change, renewed its certificate. Copying the files in brought back version 1, and once the old nodes had stopped no new process could connect.

**Cause.** `enrol` always writes the owner's `cluster.json`, and protects a newer one only if `--out` is the profile. A client saves its own only at a hand-over.

**Fix.** A client also saves each file that it learns as `learned.json`, which `enrol` never writes. A new process uses that if it is a later file of `cluster.json`'s own line, so a restored cluster's file still replaces it. Having a running client put its file back would not help a profile that only commands use.

**Test.** `TestAnOlderClusterFileTakesNoProfileBack`.

**Cost.** One more file in a profile that has seen a change of members.
