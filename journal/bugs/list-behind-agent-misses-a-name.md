# Behind an agent, `List` misses a name whose transfer is saved

Found by an independent test of 0.6.0.

**How it showed.** A member that was confined to a tag listed its names through an honest agent. A transfer's worker had died between its shards, and a witness of the transfer's home lagged. The listing lacked the transfer's new name, with no error.

**Cause.** A listing asks a witness of the home whether the transfer is decided, and only one that has a batch from after the call began may answer. That batch comes from a probe, which was never sent, so any witness could answer.

**Fix, test and cost** are those of [ping-behind-agent-passes-a-dead-shard](ping-behind-agent-passes-a-dead-shard.md). It takes a new agent and a new worker.
