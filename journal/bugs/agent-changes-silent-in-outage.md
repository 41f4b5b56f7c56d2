# The agent's `Changes` gives no answer while no coordinator serves

**Found by** an independent test of the clients and connectors. **It is open.**

**Promise.** A call waits up to 5 seconds for a commit.

**How it shows.** With both coordinators dead and every witness up, a call gave neither a page nor an error in 20 s. So its caller cannot tell an outage from a hung agent.

**Cause.** `reader.page` has no timer for this. It relies on a progress cursor, which the feed gives only when it delivers a batch.

**Test.** `test/known/agent-changes-silent-in-outage`.
