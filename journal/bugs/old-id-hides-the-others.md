# A call with several ids is too old if any one of them is

**Found by** an independent test of the clients and connectors. **It is open.**

**Promise.** After `ErrTooOld`, no delivery of the job is running, and every later one gets the same error. A call whose ids have not all ended alike gives `ErrIDReused`.

**How it shows.** One `Apply` had two jobs: one whose id was forgotten, and a new one that another worker was running. It gave `ErrTooOld`. The caller's records showed no payment for the new job, so it paid that under another id. The running delivery then committed too.

**Cause.** `forAllIDs` asks about the other ids only after an answer that `endingOf` lists, and `ErrTooOld` is not among those. This is what is left of [one-done-id-hides-the-others](one-done-id-hides-the-others.md). `Acquire` and `Update` use the same function.

**Test.** `test/known/old-id-hides-the-others`. It takes over a minute, since no id is forgotten sooner.
