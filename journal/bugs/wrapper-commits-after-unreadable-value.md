# The wrappers commit a job whose read of a binary value has failed

**Found by** reading the code.

**How it showed.** One step of a Python or TypeScript job set a record. Another called `text` on a value that is not UTF-8, and the job hid that error, as `Promise.allSettled` does. The first step was committed alone, and the id was spent.

**Cause.** A grant noted a failed read only if it did not hold the record.

**Fix.** It notes the error itself, so either reason makes the commit give `invalid_argument`.

**Test.** "A job that hides the refusal of one of its steps is not committed", in both wrappers.

**Cost.** A job can no longer catch that error and go on. One that replaces a binary value must not read it first.
