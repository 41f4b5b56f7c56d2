# A new owner's key for a locally restored cluster lets tokens repeat

**Found by** an independent test of the operator's tools.

**Promise.** Fencing tokens keep rising through restores. After a change of the owner's key, only the new directory restores ([data.md](../../docs/data.md#restore)).

**How it showed.** A cluster from `restore --local` got a new owner's key, and that directory restored it as incarnation 2. The first owner's directory later signed incarnation 2 as well, and the same token was issued again.

**Cause.** `ownerdir.Bequeath` does not copy the file `stand-in`, which is what keeps that directory from restoring. So two directories count incarnations.

**Open.** No fix has been tried.

**Case.** [test/known/stand-ins-heir-repeats-tokens](../../test/known/stand-ins-heir-repeats-tokens)
