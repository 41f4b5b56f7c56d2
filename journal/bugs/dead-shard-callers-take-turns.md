# Calls for a dead shard held a healthy record in turns

Found by an independent test of the clients.

**How it showed.** Five calls through one agent each held a record of a healthy shard for 30 s, so a `put` waited for 152 s.

**Cause.** Each counted its own 30 s, from when it asked the dead shard.

**Fix.** The client's session counts. Once a later shard has been out of reach for 30 s while the first answers, all such calls let go, and new ones take nothing until it is back. The `put` waited for 31 s.

**Test.** `TestWaitersForADeadShardAllLetGoAtOnce`.

**Cost.** Those calls lose their places in the healthy shard too. Separate commands are separate clients, and needed [a fix of their own](timed-commands-hold-for-dead-shard.md).
