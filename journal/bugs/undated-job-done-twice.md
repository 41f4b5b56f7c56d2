# A job with a plain id was done again after the retention

**Found by** an independent test of jobs and ids.

**How it showed.** `add payer -25 payee 25 --once pay-7` was repeated after the retention. It paid again, and exited with 0. The manual admitted this, but it was what the plainest call did.

**Cause.** The shard forgot every id after the retention, and an undated id that is forgotten looks like a new one. Of bounded memory, never paying twice and never refusing, only two can hold. The design had given up the second.

**Fix.** It now gives up the third. Under rules 4 only dated ids are forgotten. When an undated id reaches the end of the queue of spent ids, `raiseHorizon` puts it back at the start, as it already did with a date that had not come. So checkpoints, backups and undo needed no new format.

Undated ids may take as many bytes as the least allowance in the log, which is half of a shard's memory for records. Beyond that a new one is answered `NeedsDate` before it draws a ticket, and the caller gets `ErrFull`. The cap exists because nobody can delete an id: without it, undated jobs would in the end stop dated ones and new records too, for good. It counts ids that are still within their retention, since all of them will stay.

That made much code dead: the client's `Since` and its repeated looks, the agent's stamps and its watch on its own pauses, and the model of undated ids, whose two remaining rules joined the model of dated ones. The ledger keeps its side, for old logs. `ErrLapsed`, `Stamp` and `firstTried` are still accepted, and do nothing.

**Tests.** `TestAnUndatedIDIsNeverForgotten`, `TestUndatedIDsTakeOnlyTheirShare`, `TestADatedJobThatComesAfterTheRetentionIsRefused` and `TestJobsThatComeAgainAfterTheRetentionAreNotDoneAgain`. The ledger's `traces_test.go` and `retentions_test.go` now run under rules 3, and show that those still forget. Tests of when an id lapses now give it a date.

**Cost.** 48 bytes for each undated id, for ever: 4 GB a day at 1,000 a second. A witness with 16 GiB and one shard keeps 89 million. Each is copied once in a retention. A program that used one id again every day is now told that its job is done.

**Not chosen.** Refusing an id that has no date would have broken every small program. A second table for undated ids would save the copying, but needs its own items in checkpoints and its own undo.

**What is left.** An id that was forgotten before the upgrade is gone. A dated job that has been forgotten, and comes again with no date or a later one, is a new job: to tell, the shard would have to keep every dated id too.
