# Unproved old states (not reproduced)

Found by an independent review of what the journal and the manual admitted.

**How it would show.** A record in the first state of an archive's stretch is unproved until a later batch has a step on it.

**Attempts.** None for the archive. The review also named backups of 0.1.0, which can be altered unnoticed. That has no fix: they are unsigned, so an altered one is a true backup of other records.
