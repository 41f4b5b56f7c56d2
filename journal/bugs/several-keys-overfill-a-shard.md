# several-keys-overfill-a-shard

**Found** from the journal, and then shown on real nodes of 400 MiB. Five keys' large transfers were all acknowledged, and left three times the records that the shard had room for.

**Cause.** Each key could reserve 64 MiB, and all reservations succeeded before the first write made the shard full.

**Fix.** All keys' reservations share a sixteenth of [the allowance](large-reads-kill-every-witness.md), so that is the most by which they can overfill a shard. Further transfers wait, and get `ErrFull` once it is full.

**Test.** `TestReservationsOfAllKeysAreBounded`. **Cost.** On small nodes only a few transfers of 1 MiB reserve at a time.
