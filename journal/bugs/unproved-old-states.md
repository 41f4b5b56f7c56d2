# Unproved old states (open)

Found by an independent review of what the journal and the manual admitted.

**How it would show.** A record in the first state of an archive's stretch is unproved until a later batch has a step on it.

**Cause.** The log that led to that state has been dropped, so nothing is left to compare it with. No fix was tried.

**Test.** `TestAnIdleRecordInTheFirstStateCannotBeAltered` renames such a record, and the archive still verifies. It is expected to fail.

The review also named backups of 0.1.0, which can be altered unnoticed. That has no fix: they are unsigned, so an altered one is a true backup of other records.
