# A witness whose link returns blames an honest leader

Found by an independent test of partial partitions. The last release has it too.

**How it shows.** A witness is cut off from the leader, and a writer reaches only that witness. When the link returns, the witness signs a delay record. No epoch was seen to be lost.

**Cause.** By reading: the offer's time runs on while only the leader is out of reach, so its first batch passes an offer that is seconds old.

Excusing that time would let a leader excuse itself by falling silent, which `TestALeadersOwnSilenceExcusesNothing` forbids. So a review took this for a limit.

**It was none.** The witness need not tell the two apart, since its peers can pass the offer on. It already tried that. But the cut link's socket filled, so the link counted as full, the offer became a name, and names took no detour.

**Fix.** A link on which the leader is not heard while the log grows no longer counts as full. Large offers now take that detour too, once each.

**Test.** `TestAWitnessWhoseLinkReturnsBlamesNobody` failed for both sizes before. The case on real processes, which it replaces, left no record in four runs of three rounds.
