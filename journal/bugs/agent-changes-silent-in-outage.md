# The agent's `Changes` gives no answer while no coordinator serves

**Found by** an independent test of the clients and connectors.

**Promise.** A call waits up to 5 seconds for a commit.

**How it shows.** With both coordinators dead and every witness up, a call gave neither a page nor an error in 20 s. So its caller cannot tell an outage from a hung agent.

**Cause.** `reader.page` has no timer for this. It relies on a progress cursor, which the feed gives only when it delivers a batch.

**Fix.** After 5 s the call gets an empty page with its own cursor. Progress now comes after 4 s, so that a healthy feed still gives a newer one.
Such a reader is kept for its caller's next call even beyond the usual 16, or a crowd would start a long page again every 5 s.
A call without a cursor still waits while a shard's witnesses are down, since one that was repeated [would start late](follower-starts-late-in-silence.md).

**Test.** `TestAFeedThatStandsStillAnswersAndKeepsItsReader`.
