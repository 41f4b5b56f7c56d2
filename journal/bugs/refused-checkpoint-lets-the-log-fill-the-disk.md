# After one refused checkpoint, the log takes the room of the next

Found by an independent test of [the fix that keeps that room](../room-for-a-checkpoint.md). No release had it, since 0.6.0 dies at the refusal.

**How it showed.** Another program filled a slow disk for 4 s, and one checkpoint was refused. The witness then began none for over 30 s, though the disk was half empty, and its log filled the disk for good.

**Cause.** A refusal began a rest of ten times the checkpoint's time, so that one which cannot fit does not keep the disk busy. That rest came before the rules about room.

**Fix.** The rest ends once the checkpoint fits again and the log has taken half of its room.

**Test.** `TestARefusedCheckpointIsTriedAgainBeforeTheLogTakesItsRoom`.

**Cost.** None while the disk is really too small.
