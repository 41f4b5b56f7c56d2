# boot-zero-shuts-out-the-standby

An independent test with an altered coordinator found it. A coordinator that never led kept taking its shard back.

**Cause.** Its own heartbeat could spare it blame, by a boot number of zero or a claim of too few view changes.

**Fix.** The first is ignored, and the second is believed once until it opens an epoch. An honest one that lacks view changes twice waits 10 s for its shard.

**Test.** `TestABootNumberOfZeroEscapesNoBlame`. [excuses.md](../excuses.md) has the shared cause and what is left.

**What failed.** A test in the liar altered a heartbeat after it had been sent, which the simulator forbids, and was dropped. So the rule about view changes has no test.
