# A `lost` signal that the job had kept did not show the loss

Found by an independent test of the wrappers.

**How it showed.** A job kept `grant.lost` in a variable, and blocked the event loop beyond its hold. The signal still said "not aborted", so the job did seven more steps beside the next holder.

**Cause.** Only the getter `grant.lost` read the clock. The signal itself waited for a timer.

**Fix.** The signal's `aborted`, `reason` and `throwIfAborted` read the clock first, as Python's `lost` does. The wrapper's own calls use a second signal.
Otherwise Node's looks at it would count as the job's, and a whole job that was only late would [not be committed](wrappers-refuse-a-busy-job.md).

Listeners, and signals made by `AbortSignal.any`, still wait for the event loop or for such a look. The wrapper has no code that runs when they are read.

**Test.** "a signal that the job has kept shows the loss without a turn of the event loop".

**Cost.** Each look reads the clock.
