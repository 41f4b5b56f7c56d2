# A call with several ids is too old if any one of them is

**Found by** an independent test of the core.

**Promise.** After `ErrTooOld`, no delivery of the job is running, and every later one gets the same error. A call whose ids have not all ended in the same way gives `ErrIDReused`.

**How it showed.** One `Apply` had a job that the shard had forgotten, and a new one that another worker was running. It gave `ErrTooOld`, and that worker then committed. A caller who follows the manual finds the new job undone in its own records, and may do it by other means.

**Cause.** The ledger ends a request at the first id that is too old. `endingOf` does not list `ErrTooOld`, so `forAllIDs` does not ask about the others. If one of its own questions gives `ErrTooOld`, it returns that for the whole call too. The fix for [one-done-id-hides-the-others](one-done-id-hides-the-others.md) missed this answer.

**Open.** No fix has been tried.

**Case.** [test/known/one-old-id-speaks-for-the-others](../../test/known/one-old-id-speaks-for-the-others)
