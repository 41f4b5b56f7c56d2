# Unproved old states (open)

Found by an independent review of what the journal and the manual admitted.

**How it would show.** A record in the first state of an archive's stretch is unproved until a later batch has a step on it.

**Cause.** The log that led to that state has been dropped, so nothing is left to compare it with.

**Why no check can end it.** A header covers its batch's entries and the header before it, and no state. So nothing that is left in the archive depends on an idle record, except through the hash of log that is gone.
A fix needs new signed data, which released archives will never have. These were weighed, and none was built:

| option | why not |
|---|---|
| Keep each record's last entry, with its path and certificate. | That stops a rename, but a keeper can still drop the record or show an older entry. |
| Have the archiver sign the state. | The keeper has that key. |
| Put a root of the state into each header. | That ends it, but needs a tree over all records, which every commit updates. |
| Have a majority of witnesses sign the state. | That ends it too, but they must hold the state of that very batch, which an archive that is catching up has missed. |

**Test.** `TestAnIdleRecordInTheFirstStateCannotBeAltered` renames such a record, and the archive still verifies. It is expected to fail.

The review also named backups of 0.1.0, which can be altered unnoticed. That has no fix: they are unsigned, so an altered one is a true backup of other records.
