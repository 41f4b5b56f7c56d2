# After a long wait, `run` gave its program a session that held nothing

Found by an independent test of the commands.

**How it showed.** With two shards, 5 of 8 runs that had waited for over 5 minutes set `LOCKLEDGER_SESSION` to an id that `locks` did not list. A nested command then waited for its own `run` for ever.

**Cause.** `Client.Session` gave the first shard's id, and an idle session takes a new one.

**Fix.** It gives the id of the first shard in which the client has a request. `LOCKLEDGER_HELD` names the record by its ticket, since its shard can be the idle one while `run` waits for a `--once` id in another.

**Test.** `TestSessionIsThatOfTheShardWithTheLocks`. `run.txtar` has the nested commands.

**Cost.** None.
