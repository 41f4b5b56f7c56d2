# A witness whose link returns blames an honest leader (open)

Found by an independent test of partial partitions. The last release has it too.

**How it shows.** A witness is cut off from the leader, and a writer reaches only that witness. When the link returns, the witness signs a delay record. No epoch was seen to be lost.

**Cause.** By reading: the offer's time runs on while only the leader is out of reach, so its first batch passes an offer that is seconds old.

**No fix was tried.** Excusing that time would let a leader excuse itself by falling silent, which `TestALeadersOwnSilenceExcusesNothing` forbids. The witness cannot tell the two apart.

**Test.** [returned-link-blames-leader](../../test/known/returned-link-blames-leader).
