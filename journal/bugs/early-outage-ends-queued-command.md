# An outage just after a command's start ended its wait

Found by an independent test of the commands.

**How it showed.** `add`, `put` and `run` had their places in a queue. An outage of 5 s began within 1.5 s of their start, and they gave up, `add` with an unknown outcome.

**Cause.** A command first asks whether the cluster is up after 1.5 s, and did not know that the shard had already answered it.

**Fix.** The checks of a shard stop once it has certified anything for the command. Commands that queue thus ask the witnesses nothing.

**Test.** `TestAnOutageJustAfterItsStartEndsNoQueuedCommand`.

**Cost.** None.
