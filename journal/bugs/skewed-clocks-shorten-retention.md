# Clocks that differed made the log age twice as fast, and a job was paid twice

Found by an independent test of the clients. The fix of [one-slow-clock-stops-the-age](one-slow-clock-stops-the-age.md) had brought it in, so no release has it.

**How it showed.** Five witnesses' clocks stood 0, 0, 3, 6 and 9 s ahead, and the leader was honest. With a retention of 300 s, a `Once` id was paid again after 185 s.

**Cause.** Beside a slow signer, the age follows the steps of the earliest other one. That is another witness from one certificate to the next, so the gaps between clocks counted as time, and carried the reading past the majority's.
The next certificate of slower clocks then looked like clocks that were set back. The reading went back by all of it, but only a second of that is ever owed. Each such cycle gained a second or more.

**Fix.** The clock remembers how much of its reading no majority has shown. Only a certificate that is behind the rest of it counts as clocks set back, and since majorities overlap, clocks that merely differ never give one.
So the reading only rises, and the age with it. It can be a second ahead for each clock that differs, once. An id is kept for a minute beyond the retention.
A [racing clock](racing-clock-beside-slow-ones-shortens-retention.md) broke the first form of this, and that page has the rule as it stands.

**Not chosen.** Counting only steps between two times of one signer. Two right clocks take turns at being the earliest, so half of their steps would be lost, and a leader could still go to and fro between two fast ones.

**Test.** `TestClocksThatDifferDoNotAgeTheLog`, which failed before for each of its sets of clocks. The earlier tests moved one or two clocks by hand, and never drew signers at random.

**Cost.** Sixteen bytes in a checkpoint. If one slow clock is in every certificate and the others are then set back too, the age stands still for at most as long as that had lasted.
