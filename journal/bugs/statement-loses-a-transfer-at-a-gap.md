# A statement lacked a transfer whose write fell into a gap

**Found by** an independent test.

**How it showed.** A worker died after its transfer's decision. The period ended, the archive stopped, and the payee's shard made the write in the gap that followed. The payee's statement lacked it, and exited 0.

**Cause.** A write is dated by its decision, but a gap was dated by its own batches. This one began after the period, so it was not counted.

**Fix.** A gap begins at the oldest pin that is open on the record. And a line whose decision is in another shard's gap counts as a gap itself, if it cannot be told to lie inside the period or outside.

**Test.** `TestAPinThatIsOpenAtAGapMayHideAWriteFromBeforeIt`. `TestEachWayOfAskingGivesAllThatWasAcknowledgedOrRefuses` found the second case, as a line in a period that was not its own.

**Cost.** Such a statement is refused even if the pin was never decided, unless a later version shows that.
