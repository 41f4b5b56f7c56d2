# `restore --to-end` kept a job's write, and dropped the payment that it had read

**Found by** an independent test. It was never released: the fix for [to-end-drops-writes-after-a-refusal](to-end-drops-writes-after-a-refusal.md) caused it.

**How it showed.** A job read a payment in shard 0, and wrote "paid" in shard 1. The archive lacked the payment's other half, so shard 0 ended before the payment and the job's decision. Shard 1 kept "paid".

**Cause.** A job that writes nothing at its home was taken to rely on nothing. But its write rests on what it read there.

**Fix.** The pin's write always needs its decision, unless it only records a refusal. The home's steps stay free.

**Test.** `TestTheLastCutOfARandomArchiveHasEveryWriteThatHalvesNoTransfer` now has jobs that only read their homes, and its oracle demands their decisions.
Those jobs showed a second mistake. If the decision came before the cut by cites, nothing said that the home was only read, and its shard ended too early. So the recorder now runs from the backup, and forgets each transfer that ends before that cut.

**Cost.** That replay records changes all the way.
