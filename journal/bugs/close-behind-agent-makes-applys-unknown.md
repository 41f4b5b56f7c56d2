# Behind an agent, `Close` left most `Apply`s under way unknown

**Found by** an independent test.

**How it showed.** Two thirds of the `Apply`s of free records that were under way at `Close` gave `ErrUnknownOutcome`. Nearly all of those were saved.

**Cause.** `Close` cancelled every request. The agent then answered at once, without the proof that was a round away.

**Fix.** `Close` cancels no write, and waits its usual 2 s for their answers.

**Test.** `TestCallersOnTheNetwork`, in "close without doubt".

**Cost.** A write that waits for a lock keeps `Close` for those 2 s, and is then unknown. A direct client would give `ErrClosed`, but a withdrawal has no proof.
