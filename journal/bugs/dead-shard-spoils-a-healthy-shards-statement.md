# With shard 0 down, a healthy shard's statement lacked acknowledged writes

**Found by** an independent test.

**How it showed.** With a stopped archive and shard 0 down, `statement --archive` of a record in shard 1 exited 0 without a write that its witnesses had. With shard 1 down instead, `job --archive` failed without showing a job that the book had.

**Cause.** The command tried only shard 0's witnesses, and then kept or dropped those of all shards.

**Fix.** `Reader.Probe` tries each shard, and leaves out only those that are silent. An answer ends with the archive's log only if no shard answers. Otherwise one that needs a silent shard shows what there is, and exits 1.

**Test.** `TestAStatementAsksTheWitnessesOfEachShardThatIsUp`.

**Cost.** A stopped archive's statement of shard 0 now exits 1 while only that shard is down. With `--cluster` it ends with the log.
