# Mass delete gaps the feed (open)

Found by an independent review of what the journal and the manual admitted.

**How it shows.** Deleting many large records at once can make every witness drop changes, so readers get `ErrGap`.

**Cause.** A delete is short in the log and long in the feed, and a witness drops what its disk is too far behind on. With a disk that wrote nothing meanwhile, eight deletes of 16 MiB left a gap.

**Test.** `TestAMassDeleteLeavesNoGap`, which is expected to fail. No fix has been tried since the review.
