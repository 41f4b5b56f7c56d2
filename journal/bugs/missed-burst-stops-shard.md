# Witnesses that missed a burst stop the shard when they are needed (open)

**Found by** the drill's scenario `witness-needed-after-burst`.

**How it shows.** Two witnesses of five miss a burst of 10 s and return. If a third hangs before they have caught up, grants stop until they have. One run left a gap of 1,283 ms, where the target is 100.

**Cause.** A countersignature says that its witness has replayed the batch, which takes the state before it. So a witness must first replay the burst or copy the state, and neither work is bounded by 100 ms.

**Tried.** [Catching up after a burst](../after-a-burst.md#a-returning-witness) has the attempts and their figures: more threads, parsing beside the core, and a jump to a fresh checkpoint. A faster replay only changes which burst is too long.

**Why slowing the shard is no fix.** The third witness may hang the moment that the others return. Only a shard that served nothing while two witnesses were down would have no backlog then.

**What would end it.** A lagging witness could save a batch and sign on a peer's result. It would still have to fetch the burst's log first, or a certificate would no longer mean that f+1 disks hold all that came before.
That is about 300 MB for 4 million grants, so the gap would shrink to the time of that copy, and not go. It also changes what a countersignature says, and needs a model first. It was not built.

**Test.** `TestWitnessesThatMissedABurstAreNeededWithoutAGap` is expected to fail.
