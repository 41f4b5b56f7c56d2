# Unused files of an earlier restore made tokens fall

Found by an independent test of backups. [The page on nonces](../first-start-nonces.md) had named the case.

**How it showed.** The owner signed a restore for the sites, and then restored on a spare machine in its place. Later the sites loaded their files, and issued lower tokens than the spare machine had.

**Cause.** A permit holds until its nonce is spent, and a restore on other hosts spends none of the first sites' nonces.

**Fix.** The owner does not sign over a restore that may still be loaded. A backup or a change of that cluster shows that it has begun. A restore onto the same witnesses spends the same nonces.
Any other is refused, with the step that makes the old files useless: each site deletes its nonce. `--above` then says that this is done.

**Test.** The transcript `restore-twice.txtar`. `nonce.txtar` and `revoke.txtar` each overtake a restore, and now give `--above`.

**Cost.** Rehearsing a backup from before the last restore takes `--above` once.

**What remains, and why.** The owner's word is not checked. The sites' inputs are the same bytes whether or not a later restore was signed, so no check of theirs can tell. A receipt from each site would bar the restore whose reason is that those sites are gone.
Permits that expire would only shorten the window, and would make a recovery depend on clocks.
The same argument covers nonces that are copied and put back, and an old copy of the owner's directory: every input is as it was the first time.
