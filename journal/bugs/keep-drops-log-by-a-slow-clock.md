# One slow clock made an archive drop new log

Found by an independent test of the operator's tools, with two more bugs of the same cause.

**How it showed.** One witness's clock of three was two hours slow, and `archive --keep 1h` deleted log that was seconds old. `history --from` and `audit --from` skipped log inside their period (`from-skips-log-by-a-slow-clock`).
Exhibits gave that clock's time as exact (`exhibit-goes-by-a-slow-clock`).

**Cause.** All took a certificate's median, which with two signers is the lower time.

**Fix.** The archive takes the time by which a majority had seen a batch. One of those clocks is right, so it is never early. `--keep` passes over a time that is yet to come.
An exhibit whose signers are over a second apart brings the other witnesses' times, and gives bounds unless a majority backs one. A call's time is held to within its reported round of the batch.

A call whose reply is unreported needed [a fix of its own](exhibit-goes-by-a-slow-clock.md).

**Not changed.** A proof's time is its certificate's earliest, as its format says. The verifiers [now give both ends](proof-dated-by-a-slow-clock.md).

**Tests.** `TestOneWrongClockNeitherAgesLogNorKeepsIt` in `archive` and `TestAWrongClockMovesNoTimeInAnExhibit` in `audit`, which failed before.

**Cost.** A step whose signers were over a second apart, with no other witness heard, has bounds where it had the earlier time. That holds for old exhibits too. "Or earlier" is by the latest signer, so a few milliseconds later.
