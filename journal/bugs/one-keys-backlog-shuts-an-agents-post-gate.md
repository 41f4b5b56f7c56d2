# One key's waiting payments stopped other keys' behind their agent

**Found by** an independent test of [the gate for posts](../room-for-posts.md), which caused it. No release had it.

**How it showed.** With four shards, 5,501 payments of one bank waited for its own held account. Another bank's payment between free records, through the same agent, waited until its deadline.

**Cause.** An agent's callers share a client, and so shared its seats. Those were divided among the lower shards, which left far fewer than the agent lets one stream use.

**Fix.** Each worker on the network has seats of its own, as it would without an agent. A lowest shard has 16,384 however many shards there are, and a second limit bounds their sum.

**Test.** `TestABacklogHoldsUpNoOtherCallerAndTwoFillAHome`.

**Cost.** Under rules 5, only `--max-grants` bounds the opens of an agent's workers together. Its default keeps them within a session's tickets, but not within a small witness's allowance.
