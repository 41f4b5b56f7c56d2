# With one hung witness, a change of members stopped workers behind agents

**Found by** an independent test.

**How it showed.** After a change, a worker with deadlines of 800 ms had no success at all while the first witness hung.

**Cause.** The agent asked the witnesses for the hand-over in turn, gave each a second, and did so under the caller's deadline. Each try began with the hung one.

**Fix.** It asks all at once, in a fetch that outlasts its callers. Shards no longer wait for each other's. This serves the workers of all languages.

**Test.** `TestAnAgentProvesWritesAfterAChangeOfMembers`, in "with a hung witness".

**Cost.** A link to each witness for each hand-over.
