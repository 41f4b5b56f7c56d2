# The first shard hands over before the others are ready

**Found by** an independent test of changes of members. An order replaced a site, whose new witness for shard 1 never started. Shard 0 handed over, so the withdrawal was refused, and shard 1 waited for good.

**Cause.** The other shards first heard of an order from shard 0's hand-over. So the point of no return came before their newcomers had copied anything, and the half-done state lasted for as long as one of them was late.

**Fix.** Prepare everywhere, then decide (`members/shards.go`). We wrote `models/members/shards` first. Without each new rule, it fails in two to four steps.

- Shard 0 proposes its order to the others. They save it and let the newcomers copy, but name it in no view change. They report when they could stop, and only then does shard 0.
- After the decision a shard needs only a majority of its new set.
- A withdrawal waits for no shard. Nor does any order wait for a shard that says it is stuck in an earlier change, since skipping a file is its only way out.

Reports are unsigned, and decide only when shard 0 stops. A false one brings back the old timing, and nothing worse. No report cancels another, or a removed site could block every change.

We first meant to keep proposals in memory. But a shard that restarts just after the decision would then know none of the nodes that could tell it.
We also rejected letting a newer proposal displace a decided order, because a change that never gets ready would then hold up one that cannot be withdrawn.

**Test.** `TestNoShardHandsOverUntilAllAreReady`, `TestAChangeIsWithdrawnWhileAShardIsDown`, `TestADecidedChangeNeedsOnlyAMajority` and `TestAShardThatIsStuckInAChangeLetsTheNextOneThrough`.
Four older scenarios reached the half-done state by keeping a shard unready from the start, which is this bug. They now strike after the decision, with `halfDone`, and assert what they did before.

**Cost.** A shard that is down holds up every change but a withdrawal. While an order waits, each witness of a later shard sends one more small message every 20 ms.

**What is left.** A change is still half done for as long as a majority of a shard's new set, or all its coordinators, fail just after the decision.
