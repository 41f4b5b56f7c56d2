# Each command with `--timeout` held a healthy record on its way to a dead shard

Found in the work on [dead-shard-callers-take-turns](dead-shard-callers-take-turns.md).

**How it showed.** With shard 1 down, `add --timeout 1h` on one record of each shard kept the one in shard 0 for 30 s. Several such commands did so one after another.

**Cause.** Each command is a new client, which learns of the outage only by waiting. Without `--timeout` it gives up after 3 s.

**Fix.** A command across shards with `--timeout` first waits until all its shards answer, with nothing held, as every later try already did. It has no place yet, so it loses none.

**Test.** `TestACommandWithATimeoutTakesNothingWhileOneOfItsShardsIsDown`.

**Cost.** Such a command takes one more round for each of its shards.
