# Convict pushes out proofs (open)

Found by an independent review of what the journal and the manual admitted.

**How it shows.** A convicted coordinator that causes 32 MiB of proofs against itself pushes some out of the witnesses. The first on each charge stays.

**Cause.** The room is bounded, and the stalest proof gives way. [cheat-displaces-own-proof](cheat-displaces-own-proof.md) has what was tried. Its argument rules out keeping every proof in a witness, but not handing each on before it goes, so the test no longer demands the loss.

**Why handing on does not end it.** A cluster need have no archive, and an archive's disk is bounded too. While nobody takes a proof, the witness must drop an old one, refuse the new one, or fill its disk and stop the shard.
A cheat makes a fork with two signatures, so any larger room only moves the limit. Revoking the coordinator ends its lies to workers.

**Test.** `TestALaterProofStaysUntilItsRoomIsNeeded`, which is expected to fail.
