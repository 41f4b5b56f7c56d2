# `evict` missed a shard in which the client had taken another short id

Found by an independent test of `evict`. The last release has it too.

**How it showed.** A client left one of two shards unused for five minutes, and then held a record in each. `evict` exited 0, by the short id or the whole one. The client kept its other lock, and committed there four leases later. No two holders arose.

**Cause.** `evict` took the short id for the client's name. But a client draws a new one in each shard by itself, after five idle minutes or when its session cannot go on.

**Fix.** A client keeps its enrolled key and its signer for life, and every shard knows both for each session. After the eviction, `evict` looks up that session's pair, asks every shard for the sessions that have it and can still renew, and evicts those. It exits 1 if it cannot get a whole answer.
No other client has that signer. Another key can copy it into a first frame, so the key must match too.

**What failed.** An independent test of the first form found two faults in it.

| name | how it showed | change |
|---|---|---|
| evicting-a-copy-ends-its-victim | A process with a worker's profile named that worker's signer in a first frame. Evicting it ended the worker too. | Only a second frame shows a signer: `TestAFirstFrameShowsNoSigner`. |
| evict-fails-amid-upgrade | A new witness gave the signer, an old one did not know the next question, and `evict` exited 1. | It goes by the short id in that shard. Only the tester's script checks this, since it needs both releases. |

**Test.** `TestEvictEndsTheSessionsThatAClientHasUnderOtherShortIDs`, which failed before by either kind of id.

**Cost.** Two more rounds of questions, and one of evictions if they find a session. With a paused witness it takes 6 s in place of 2. A shard that is down makes the command wait longer, but not the first eviction.
Witnesses answer a new query, `client`, and add the signer to their answer to `sessions`. A witness of the last release gives no signer, and `evict` then goes by the short id alone. No signed format or rule changes.

**Still open.** A client of the last release makes a new signer for each session, so nothing in any log ties its sessions together but the enrolled key, which other processes may share. The test's last part is expected to fail.

**Not built.** A client could keep its short id. A shard would then have two sessions with that id for minutes, which `evict` refuses as ambiguous, and the client tells its own sessions apart by it.

**Closed in 0.4.0.** Nodes [refuse those clients](../one-release.md), and [a bar on the signer](../client-identity.md) has replaced the search for sessions.
