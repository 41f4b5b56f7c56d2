# A witness countersigned a batch that its next write was about to cut off

**Found by** the simulator's seed 1035156300, after other changes had shifted its timing: "witness-0 claims good standing without batch 231, which it helped to certify". The code was the same in 0.3.0 to 0.5.0.

**How it showed.** A witness syncs a batch while it still replays it. Here the replay ended as misdated, so the witness undid the batch and queued a truncation. Within 5 ms it replayed the batch again, kept it, and queued it behind the truncation.
Its disk was slow, so the first write was still under way. When that ended, the witness took the batch for saved and countersigned it. It then began the write that cuts the batch off and writes it again.

**What could be lost.** A power cut within that second write leaves the disk without a batch that the witness has signed. If the batch's majority needed that signature, fewer disks hold an acknowledged write than the rules count on. No run has lost one this way.

**Cause.** A write remembers the batch that it saves ahead, so that the replay's end can credit it. The undo did not make it forget, and the second replay was of the very same batch.

**Fix.** Every truncation takes that batch from the write under way. Only the write that follows the truncation can then count as saving it.

**A wrong guess.** The seed failed soon after the one sync and the new checkpoints had landed, and it has a power cut. Neither had any part in it.

**Test.** `TestAWriteDoesNotSaveABatchThatWasUndoneDuringIt`. The seed passes with this change alone.
