# Large transfer starves (open)

Found by an independent review of what the journal and the manual admitted.

**How it shows.** While several workers make transfers of about a MiB across shards, another such transfer can wait without a bound.

**Cause.** Refused transfers have no queue, so whoever asks next gets the room.

**Test.** `TestARefusedTransferGetsRoomBeforeLaterOnes`, which is expected to fail. No fix has been tried since the review.
