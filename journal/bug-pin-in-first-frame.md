# A pin could be in a session's first frame

**Found by** an independent reading of the client, and shown only in a unit test.

**How it showed.** A false delivery that came just as a new session could start put a pin into its first frame. A home ignores the orphan of such a session, so by reading a transfer could then be saved in part.

**Cause.** Only the usual path to a frame sent an empty one first. A renewal, which a refused delivery brings on, also takes waiting requests along.

**Fix.** A renewal takes none into a first frame. The only other path, for a deaf session's releases, needs an earlier frame.

**Test.** `TestNoPinIsInAFirstFrame`, which failed before.
