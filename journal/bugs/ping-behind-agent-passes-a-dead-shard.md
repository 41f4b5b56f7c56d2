# Behind an agent, `Ping` returns nil though the whole cluster is dead

Found by an independent test of 0.6.0.

**How it showed.** A worker was confined to a tag, and so had no name in three of four shards. With every node and the agent killed, `Ping` returned nil for those three.

**Cause.** A direct client takes the shard's certified refusal for an answer. Behind an agent, the worker's own check of its prefixes gave the same error, and nothing was sent.

**Fix.** Worker, agent and the agent's client all pass a shard's probe, whatever the prefixes are. That is a shared lock on one name, `lockledger/ready/N`. Only a proved answer counts.
It also ends the `ErrDenied` that an unconfined worker got for probes behind a confined agent.

**Test.** `TestAConfinedWorkersProbeReachesEveryShard`.

**Cost.** A confined worker behind an unconfined agent can read the probes' records, which nothing writes.
An agent of 0.6.0 refuses the probe itself. Until the rules rise to 6 a worker takes that refusal for an answer, or its `List` would fail behind such an agent. That agent must at least be alive.
