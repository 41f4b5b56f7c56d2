# A renewal can overwrite a newer cluster file

**Found by** an independent test of renewals.

**How it showed.** An agent had saved version 2 of the cluster file after all nodes were replaced. The owner, who had not yet recorded that change, renewed its certificate. Copying the files in brought back version 1, and once the old nodes had stopped no new process could connect.

**Cause.** `enrol` always writes the owner's `cluster.json`, and protects a newer one only if `--out` is the profile. A client saves its own only at a hand-over.

**Open.** No fix has been tried.

**Case.** [test/known/renewal-rolls-back-cluster-file](../../test/known/renewal-rolls-back-cluster-file)
