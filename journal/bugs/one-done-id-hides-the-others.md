# A call with several ids was done if any one of them was

**Found by** an independent test of jobs and ids.

**How it showed.** A worker posted two deposits in one `Update`, each with its own id. One had been posted before. The call gave `ErrAlreadyCommitted`, and the other deposit was never posted.

**Cause.** The ledger, the session and the looks all end a call at the first id that is spent.

**Fix.** After such an answer, `forAllIDs` asks about each id by itself, with the job's memo. The answer stands only if all have ended in the same way. Otherwise it is `ErrIDReused`, which names the ids that had that ending. One function does this for `Apply`, `Acquire` and `Update`, and no rule of the ledger changed.

It asks with a ticket, and not with a look alone. Across shards, a commit that its home has decided may not yet have reached another id. A look would call that id unused, and the repeat of a whole job would be told `ErrIDReused`.

**Test.** `TestACallIsDoneOnlyIfAllItsIDsAre`. `TestARepeatBehindAHeldIDIsToldHowItsOtherIDWasUsed` had asserted the bug, and now expects `ErrIDReused`.

**Cost.** The repeat of a call with several ids takes one or two more rounds. If its ids are in several shards, it waits for whoever holds one.

**Not chosen.** With the set of ids in the memo's digest, a job that 0.4.0 had done would get `ErrIDReused` after the upgrade, whose advice would pay it again.
