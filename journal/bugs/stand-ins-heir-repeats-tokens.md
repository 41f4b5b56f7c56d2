# A new owner's key for a locally restored cluster lets tokens repeat

**Found by** an independent test of the operator's tools.

**Promise.** Fencing tokens keep rising through restores. After a change of the owner's key, only the new directory restores ([data.md](../../docs/data.md#restore)).

**How it showed.** A cluster from `restore --local` got a new owner's key, and that directory restored it as incarnation 2. The first owner's directory later signed incarnation 2 as well, and the same token was issued again.

**Cause.** `ownerdir.Bequeath` does not copy the file `stand-in`, which is what keeps that directory from restoring. So two directories count incarnations.

**Fix.** The heir of a stand-in is a stand-in, and cannot restore. The first owner's directory now recognises its local cluster after any change of its file, so it restores that cluster's backups with no `--above`. It follows the stand-in's note of its heir, to find what the heir has enrolled and revoked.

**Test.** `TestScripts/restore-stand-ins`.

**Cost.** A heir that an earlier release made has no mark, and nothing in it says for sure whose heir it is. The changelog says not to restore with one.
