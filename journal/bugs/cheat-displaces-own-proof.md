# A cheat can push out the proof of one of its lies (partly a limit)

Found by reading, in the work on [room for evidence](../evidence-room.md).

**How it shows.** After a small proof, three of 11 MiB on the same charge in later epochs leave the witness without the first. The coordinator stays convicted, across a restart too, and a worker that was lied to keeps its own copy.

**Cause.** A witness has 32 MiB for the proofs against one coordinator, and the stalest gives way.

**Fixed:** the first conviction on each charge now stays, beside the freshest. So the lie in which a coordinator was caught outlasts any flood and restart, whatever their sizes.
Junk that is sent first to take that place convicts its sender. The cost is room for two pieces of 12 MiB on each charge at worst, where it was one.

**The limit:** the proofs between those two.

**What failed.** With the largest proof giving way first, the test's small one stays. But 512 small ones then push it out, and after 400 of those a new proof of 11 MiB finds no room, which is worse.

**No fix is possible in bounded room.** A cheat can make proofs without bound, and a witness cannot tell which of them a user will care about. If only the earliest stayed, the cheat would send its junk first, which is the bug that the present rule ended.

**Tests.** `TestACheatCannotDisplaceTheProofOfItsLie` and `TestALaterProofStaysUntilItsRoomIsNeeded`.
