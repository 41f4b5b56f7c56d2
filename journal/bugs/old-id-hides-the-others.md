# A call with several ids is too old if any one of them is

**Found by** an independent test of the clients and connectors.

**Promise.** After `ErrTooOld`, no delivery of the job is running, and every later one gets the same error. A call whose ids have not all ended alike gives `ErrIDReused`.

**How it shows.** One `Apply` had two jobs: one whose id was forgotten, and a new one that another worker was running. It gave `ErrTooOld`. The caller's records showed no payment for the new job, so it paid that under another id. The running delivery then committed too.

**Cause.** `forAllIDs` asks about the other ids only after an answer that `endingOf` lists, and `ErrTooOld` is not among those. This is what is left of [one-done-id-hides-the-others](one-done-id-hides-the-others.md). `Acquire` and `Update` use the same function.

**Fix.** `ErrTooOld` is one of those answers now. A call gives it only if every id does, and otherwise `ErrIDReused`. An `Update` whose own commit is in doubt still gives `ErrUnknownOutcome` if any id is too old.

**Cost.** One more round for such a call.

**Test.** `TestADatedJobThatComesAfterTheRetentionIsRefused`. An independent test of the core found the same bug, as `one-old-id-speaks-for-the-others`.
