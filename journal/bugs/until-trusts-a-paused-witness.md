# `restore --until` dropped 8 s of writes, by the time of a witness that had been paused

Found by an independent test of the operator's tools. It came from the fix of [until-slow-witness-clock](until-slow-witness-clock.md).

**How it showed.** Two of three witnesses were paused in turn, and the archive later lacked the third's times. A restore exited 0 without 2,700 acknowledged writes. `history` dated the same batches 8 s late.

**Cause.** A witness whose time lay apart from the middle one was marked as astray, and its next times were ignored. That is right for a wrong clock. But a witness that was only paused is on time again
with its next batch, and that left the other one, which saw the batch 8 s later, as the only one to trust.

**Fix.** A pause can only make a time later, so the lowest of a majority stands unless its witness's clock is shown to be behind: it has seen a certificate before that was signed. The marks now only say which of two
such clocks is wrong. That finding is kept for each witness until its time agrees again, where it was one flag that any batch with all times cleared.

**What failed.** I tried to cover a clock that is far ahead together with a paused witness, by ignoring that clock in certificates. With two of three times late the middle one is late too, so it changed nothing. The restore was refused in that story, and I wrongly [left it at that](until-fast-clock-and-pause.md).

**Test.** Two stories in `TestACutAtAMomentWhateverTheClocksDo`. The one of the pauses failed before; the other guards a slow clock across an outage.

**Cost.** None.
