# A fast clock and a paused witness made `restore --until` drop writes

Found by an independent test of [the fix before it](until-trusts-a-paused-witness.md), which had left this case out. d2bb209 has it too.

**How it showed.** One clock of three was 20 s ahead, and another witness was paused for 3 s. A restore to a moment in the pause exited 0 without the writes since it began. `history` dated them at its end.

**Cause.** With every witness's time at hand, the middle one counted as exact although no other agreed with it. Here it was the paused witness's. The only right witness was then marked as astray.

**Fix.** This was the third patch of that rule, so the rule is replaced.

| a batch's times | it is dated by |
|---|---|
| A majority agrees within 100 ms. | their middle. Only such a batch shows who is astray. |
| No majority agrees. | the lowest, since a pause only makes a time later. A clock is left out if it is astray and has seen a certificate before that was signed. |
| The lowest has seen one so, and is not astray. | both ends |

A time that no majority agrees on is void if a later batch is earlier. A majority that needs a witness that is astray counts only once it has lasted a second: a paused witness's delay shrinks, and passes a fast clock's error on its way.

**What failed.** I first kept out of every majority a clock that certificates showed to be ahead. That missed one whose witness had never signed, and never followed two clocks that were put right in turn.

That rule was [replaced in its turn](until-trusts-jump-beside-distant-witness.md).

**Test.** `TestACutAtAMomentWithAWrongClockAndPauses` crosses five errors of a clock with each missing witness and four orders of pauses. Half of its 80 stories failed before. Single stories had missed those, twice. Two more in `TestACutAtAMomentWhateverTheClocksDo` failed under the first attempt.

Exhibits went on giving the middle witness's time, until [a later fix](exhibit-blames-provider-for-witnesses.md).

**Cost.** Where witnesses are over 100 ms apart, `history` gives the nearest one's time in place of the middle one's.
