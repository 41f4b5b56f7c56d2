# Small writes that fill the leader's link depose one honest leader after another

Found by an independent test of evidence. The first release has it too, and loses about twice as many epochs. It is a wider trigger of [the bug with large writes](large-write-storms-epochs.md).

**How it showed.** The coordinators are behind 16 Mbit/s, with a queue of 50 ms. Eight clients make 200 writes of up to 4 KB and 200 reads a second, which with their copies is more than the link carries.
In 25 s honest leaders lose 9 to 17 epochs and get `withheld-frame` records. Nothing is answered for several seconds at a time. At 100 Mbit/s no epoch is lost.

**Cause.** With three witnesses, a write crosses the link seven times: from its client, in each offer, and in each copy of the batch. A client keeps 64 writes in flight however long its rounds are,
and a witness keeps 170 KiB of offers open and repeats them. So an offer and its batch queue for longer than the leader's second. Each heir is then sent all the open offers, and its view changes wait behind them.

**Tried.** Each was built, and run two to four times on real processes on a busy machine. The last column is one run of 10 s in the simulator, on links of 100, 200 and 300 KB a second.

| change | epochs lost in 25 s | calls answered | epochs lost in the simulator |
|---|---|---|---|
| None | 9 to 17 | 18 to 29% | 6, 10, 3 |
| A client frames nothing more while its rounds are long and 8 KiB are unanswered | 11 to 14 | 23 to 30% | 6, 3, 2 |
| The leader takes only offers unless f+1 of its links to witnesses are free of backlog | 8 to 12 | 15 to 22% | 4, 6, 2 |
| That, and a witness with 16 KiB of open offers repeats them only every 500 ms | 7 to 11 | 21 to 33% | 4, 4, 2 |
| Both, and a witness keeps only an eighth of its share open | 0 or 1 | 56 to 61% | 5, 7, 3 |

Only the last helps, and a cheat gains by it. A write is protected from when it is offered, and a burst then needs up to eight times as many rounds of offers.
A simulated leader that ignored clients' own frames and took each offer within the tolerance kept 40 writes of 4 KB waiting for 16 ms in place of 6, with no record.
It also only moves the limit: on the simulator's thinner links the storm stays, with more delay records than before. All four were reverted.

Making the smaller share or a longer patience depend on a backlog does not help, since a leader can feign one by reading slowly.

[Smaller batches on full links](crowd-stays-in-step.md) are no cure either. In the simulator they put the storm off for over 5 s, so the test now runs for 10, and the three links lose 9, 3 and 0 epochs.
With a floor of 4 KiB, real processes lost 12 to 15 in three runs, against 9 to 18 side by side without it.

**Partly mended.** [Frames now go by name on full links](../names.md). The load above then needs 12 Mbit/s, and at 10 the storm remains.

**Two queues on each link do not help either,** since the queue here is one that many links share. In that test, clients' own copies put 450 KB a second on a line of 300, and offers, votes and statuses 150 more.
A cure would have clients send no more than the witnesses can take up, on the witnesses' word, so that no leader could feign it.

**Mended** by [just that](../thin-links.md). `TestSmallWritesThatOverloadOneSharedLineCostNoEpoch` is a plain test, and now also allows no record.
