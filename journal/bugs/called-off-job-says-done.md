# A repeated call-off says that the job is committed

Found by an independent test of the clients.

**How it shows.** A job is called off by committing its id alone. The repeat of that gets `ErrAlreadyCommitted`, as it does for a paid job.

**Cause.** A call with no record fits any memo, that of a call-off too.

**The first mend.** The error became also `ErrCalledOff`, and the agent marks it with `lockledger-called-off: yes`. Both wrappers pass that on. A program that checks only for `ErrAlreadyCommitted` is still misled.
The commands are not: each names a record, so a job that was called off gives `ErrIDReused`.

**Why that was not enough.** Programs also commit an id alone to mark work that they do elsewhere, and the last release promises them `ErrAlreadyCommitted` for the repeat. The two uses make the same calls, so no one answer suits both.
An `ErrCalledOff` that stands alone was tried. The repeat of such a mark then gave an error that those programs do not know, and `TestARepeatedCallOffIsToldFromAPaidJob` failed.

The opposite was tried too: the repeat of an id that was committed alone was granted again, so that a second call-off could succeed like the first.
A program that takes an id alone, sends a mail and commits then sent two mails, where the last release sends one.

Nor does the kind of call tell them apart. The last release's only working call-off is an `Acquire` and a `Commit`, as is a mark, and its `Apply` of an id alone serves to skip duplicates.
So both programs send the same bytes, one must be told `ErrAlreadyCommitted`, and the other must not. No fix keeps the released promise.

**Fix.** That promise was given up, loudly. An id with no record is refused, and `CallOff` and `MarkDone` write different memos. [client-ids.md](../client-ids.md) has the options.

**Tests.** `TestEachEndingOfAJobIsToldApart` and `TestABareIDIsRefusedAndStaysFree`.
