# One damaged hour stopped all later counting

Found by reading, during the work on [whole answers](../whole-answers.md).

**How it showed.** After one file of log was damaged, `archive --reply-time` counted no later hour, so those late replies were lost to claims once their log was dropped. A damaged last file of counts did the same.
And a file of counts that was deleted, as the error advises, was counted again only if it was the last.

**Cause.** The keeper counted on from the last saved hour, and gave up at the first failure.

**Fix.** It counts every hour that has log and no counts, and goes on after a failure. The hour after a failed one starts without its links and open calls, which a claim makes good by a replay where that matters and the log is still there.

**Test.** `TestAnHourThatIsDamagedOrDeletedIsTheOnlyOneToSuffer`.

**Cost.** A damaged hour is replayed up to the damage once an hour, until its log is dropped. Meanwhile later hours are counted up to an hour late.
