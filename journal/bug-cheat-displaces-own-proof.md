# A cheat can push out the proof of one of its lies (open)

Found by reading, in the work on [room for evidence](evidence-room.md).

**How it shows.** After a small proof, three of 11 MiB on the same charge in later epochs leave the witness without the first. The coordinator stays convicted, across a restart too, and a worker that was lied to keeps its own copy.

**Cause.** A witness has 32 MiB for the proofs against one coordinator, and the stalest gives way.

**No fix was built.** A cheat can make proofs without bound, and a witness cannot tell which of them a user will care about. If the earliest stayed, the cheat would send its junk first, which is the bug that the present rule ended.

**Test.** `TestACheatCannotDisplaceTheProofOfItsLie`, which is expected to fail.
