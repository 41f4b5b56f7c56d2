# After a long wait, `run` gave its program a session that held nothing

Found by an independent test of the commands.

**How it showed.** With two shards, 5 of 8 runs that had waited for over 5 minutes set `LOCKLEDGER_SESSION` to an id that `locks` did not list. A nested command then waited for its own `run` for ever.

**Cause.** `Client.Session` gave the first shard's id, and an idle session takes a new one.

**Fix.** It gives the id of the first shard in which the client has a request. `run` asks for the id in the shard of each name that it holds.

**What failed.** At first `LOCKLEDGER_HELD` named the record by its ticket, and the `--once` id by that one session, which [a long pause broke](paused-run-hides-its-id.md).

**Test.** `TestSessionIsThatOfTheShardWithTheLocks`. `run.txtar` has the nested commands.

**Cost.** None.
