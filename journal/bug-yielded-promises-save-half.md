# TypeScript's `update` saved half of a job that yielded promises

Found by an independent test of the wrappers. The fix of [lazy-result-pays-twice](bug-lazy-result-pays-twice.md) had brought it in.

**How it showed.** A job returned a plain generator with a promise for each leg of a transfer. The debit was saved alone.

**Cause.** `update` read the generator, which began both legs, and waited for neither.

**Fix.** It awaits each value, and the one that is returned. The caller still gets the promises.

**Test.** "the promises of a lazy result are part of its job", which failed before.

**Cost.** They run one after another, and one that rejects fails the job.
