# TypeScript's `update` saved half of a job that yielded promises

Found by an independent test of the wrappers. The fix of [lazy-result-pays-twice](lazy-result-pays-twice.md) had brought it in.

**How it showed.** A job returned a plain generator with a promise for each leg of a transfer. The debit was saved alone.

**Cause.** `update` read the generator, which began both legs, and waited for neither.

**Fix.** It waits until all the promises have settled, and fails the job if one has rejected and anything is set. The caller still gets the promises.

**What failed.** Awaiting each value in turn. An independent test of that showed yielded-promise-pays-twice: a job of outside calls was repeated because one had failed, a promise that rejected out of turn ended the process, and a thenable acted twice.

**Test.** "the promises of a lazy result are part of its job", which failed before.

**Cost.** A job whose promises all reject before they set anything spends its id, as in the last release.
