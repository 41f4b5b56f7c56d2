# `--vouch` accepted a newcomer's moved disk

**Found by** an independent test of the fixes to changes of members. No release had the bug.

**How it showed.** A newcomer was killed as it got the hand-over. Its disk was copied to another machine and started with `--vouch`, which should have been refused.
That machine and one peer confirmed a write, and both died. The first machine then resumed the seat beside the third witness, and the write was gone.

**Cause.** [An earlier fix](witness-that-missed-a-change-is-no-spare.md) lets a newcomer's marker resume a seat, and lets `--vouch` count at a crossing. But a disk named its marker's machine only once the witness was in good standing.

**Fix.** A disk that names no machine notes one before any marker is set. A disk that names one keeps it until the witness is good elsewhere, or one plain start would hide the move.

**Test.** `TestAnAmendedMarkerTiesOnlyADiskThatNamesNoMachine`.

**Cost.** A newcomer syncs that small file before the stop, and no longer at its crossing.
