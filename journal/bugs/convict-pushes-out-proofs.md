# Convict pushes out proofs (open)

Found by an independent review of what the journal and the manual admitted.

**How it shows.** A convicted coordinator that causes 32 MiB of proofs against itself pushes some out of the witnesses. The first on each charge stays.

**Cause.** The room is bounded, and the stalest proof gives way. [cheat-displaces-own-proof](cheat-displaces-own-proof.md) has what was tried. Its argument rules out keeping every proof in a witness, but not handing each on before it goes, so the test no longer demands the loss.

**Test.** `TestALaterProofStaysUntilItsRoomIsNeeded`, which is expected to fail. No fix has been tried since the review.
