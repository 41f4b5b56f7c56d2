# An `Apply` with several ids waited beyond its 54 s

**Found by** a reading of the fix of [old-id-hides-the-others](old-id-hides-the-others.md).

**How it showed.** One id of an `Apply` across shards was done, and somebody held another. The call waited for as long as that hold lasted. It wrote nothing.

**Cause.** The requests that ask about the other ids had no `RunBy`.

**Fix.** They have that of their `Apply`, which then gives `ErrUnavailable`.

**Test.** `TestAnApplyWaitsForItsOtherIDsOnlyUntilItsLimit`, which hangs without the fix.

**Cost.** None.
