# Where the documents disagreed

An independent reading of the manual and the brief found 19 places. Each was either a slip of wording, or a bug because the product kept only the weaker promise.

| | the disagreement | settled as |
|---|---|---|
| 1 | A read that is put ahead of a write leaves evidence, or may leave none. | The bug [rare-overtaking-unrecorded](bugs/rare-overtaking-unrecorded.md). |
| 2 | A receipt is signed on arrival, or is the ticket's entry. | Wording. It is signed with its batch, and sent within 20 ms. Inside a batch the signed send times give the order, since the leader could choose the order of arrival. |
| 3 | A worker catches a stale read from what it holds, or relies on witnesses. | Wording. What it holds includes their certificate, and the brief's witnesses do not lie. |
| 4 | Evidence within 2 s has one exception, or also void batches. | The bug [late-lie-unproved](bugs/late-lie-unproved.md). |
| 5 | No conflicting grants under any pause, or a lease late if a clock stops. | Beyond any fix, since a holder whose clock stops cannot know it. P1 and the promise about `Lost` name the assumption. |
| 6 | A proof reaches every witness, or not if it is over 8 MiB. | The bug [large-proof-stays-with-client](bugs/large-proof-stays-with-client.md). |
| 7 | A cheat's lies are refused, or a forged frame can be certified. | Wording. Such a frame needs its own key's MAC, and is proved afterwards. No worker acts on it. |
| 8 | A hung leader is replaced in 250 ms, or only if busy. 267 ms was measured. | Wording. The 250 ms are for a busy shard with steady links and machines, and 1 s holds otherwise. |
| 9 | A refill takes 30 s, or 43 against a target of 15. | The bug [refill-misses-30s](bugs/refill-misses-30s.md). The table now has the promise as its target. |
| 10 | With no standby a failover takes 3.5 s, or 5.6 against a target of 2. SIGKILL is "just as safe". | The bug [no-standby-loses-locks](bugs/no-standby-loses-locks.md). Likewise. |
| 11 | Witnesses keep about ten minutes of log, or at most that. | Wording: at most. The archive is what keeps the log. |
| 12 | `Apply` takes one round, or two more than its shards. | Wording: one within a shard. |
| 13 | `Apply` waits as long as its caller, or 54 s. | Both hold: Go's stops at 54 s, and `add` and the agent's [wait](bugs/waiters-give-up.md). |
| 14 | The agent frees locks after `holdMs` and `leaseMs`, or somewhat later. | Wording. The margins protect the holder, and the manual now has them. |
| 15 | `--timeout` always gives 75, or 74 after a write was sent. | Wording. 75 would deny a write that may be saved. |
| 16 | A job is done again after the retention, or its id may last longer. | Wording: it may be. |
| 17 | `locks` asks a majority, or one witness. | Wording. It asks a majority, and shows the foremost. |
| 18 | A buggy worker harms only its records, or can fill a shard. | Wording. It changes only its records. Stored data has no quota for each key, and a full shard loses nothing. |
| 19 | 100 or 102 KiB; six or seven forms; shards that never change, or by a restore. | Wording: 102, seven, and by a restore. |
