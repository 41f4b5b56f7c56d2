# The settlement example acknowledged a payment as refused, and then paid it

**Found by** an independent test that followed the manual.

**How it showed.** A job was dated 70 s ahead. The example answered `refused`, and settled its next delivery 13 s later.

**Cause.** A date that is ahead gave `ErrInvalid`, which programs take as final, though that answer passes with time. The example had two more refusals that no id remembers: a `close` whose function fails, and a sum that overflows.

**Fix.** Such a date gives the new `ErrTooEarly`, which does not match `ErrInvalid`, so a program that does not know it leaves the message in its queue. The agent gives `out_of_range`, with the reason `too-early`. The example calls a job off before it acknowledges one of the other two refusals.

**Tests.** `TestAJobThatCouldStillRunIsNotAcknowledgedAsRefused` and `TestABadDateWritesNothing`.

**Cost.** A job whose date is years ahead is delivered again until somebody removes it.
