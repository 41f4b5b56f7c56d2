# A lie that arrives after its epoch may leave no evidence (partly open)

Found by the work on [chance failures](../chance-failures.md).

**How it shows.** A leader's batch is 700 ms on its way, and the witnesses have replaced it meanwhile. The batch grants nothing.

**Cause.** A witness only compared such a batch's header with others.

**Fixed:** it now makes every check that needs no ledger, beside the round and one batch at a time. Swapped or invented frames, forged notices and false certificates
are so proved at any delay. All four left nothing before. The cost is the signatures of an honest leader's late batches.

**Open:** a batch whose only lie is its root, such as the expiry of a live holder, and a write that was held in that epoch. A body has no entries, so only a replay at its parent shows the first.
The witness has settled later batches by then, and cannot undo them. There are two ways back:

| way | why not |
|---|---|
| Load a second ledger from the checkpoint and the log | Honest late batches look the same, and come with every hung leader. Each witness would double its memory just after a failover, and miss the 2 s. For 3 million records `BenchmarkLoad` takes 1.2 s and allocates 2 GB on a busy machine, and [each second of log](../starting-sooner.md) since the checkpoint adds 0.22 s. |
| Keep undo records after a batch is settled | The witness would stop to undo and redo all of the new epoch, whenever a deposed leader liked. |

The first was then built, in about 40 lines. It proved `expire-holder` at 700 ms and 1.5 s. But one honest pause of the leader in `drill faults` made all five witnesses load a second ledger,
which took 0.5 to 1 s only seconds into a run at 14,000 grants a second, on a busy machine. A limit on the size would leave out just the shards that matter, and a cheat can wait until a checkpoint has passed its batch's parent. It was taken out.

A held write cannot be told from an honest leader whose links stalled, as in [rare-overtaking-unrecorded](rare-overtaking-unrecorded.md).

**Test.** `TestALieThatArrivesLateIsProved`, in which `expire-holder` and `hold-writes` are expected to fail.
