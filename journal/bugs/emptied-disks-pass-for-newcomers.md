# Emptied witnesses pass for newcomers

**Found by** an independent test of changes of members. After one change, a second order waited for its new coordinator. Two of three witnesses then set damaged logs aside, and the third lacked the last write.
The shard opened, and `get` returned the older value. Without the waiting order it rightly refused.

**Cause.** After any change, a witness with no vote starts as a learner. A learner that was ready for an order saved a vote which said "not emptied", so that a real newcomer could restart.
Nothing asked whether it was new. And it counted as caught up once it had reached the tip of any majority, so two empty learners were each other's proof, at batch 0.

**Fix.** Both halves are mended, in `members/readiness.go`.

- A node has caught up only with a majority of witnesses that have their seats and have kept their disks. Each says so in its `Readiness`.
- Only a key that no file of the shard has listed is a newcomer.

Either half ends the case that was found, and we nearly stopped at the second. But a wiped witness does not know which files the shard has reached.
In a later shard it is handed the first shard's last change as an order, and that may be the very change that brought it in. With three of five witnesses and one coordinator wiped, that cleared all three flags with no order waiting at all.
Counting only seated witnesses would not do either, since a wiped witness of the first set takes its seat at once.

**Test.** `TestEmptiedWitnessesDoNotPassForNewcomers`. Its first draft passed without the fix, because the emptied witnesses were no majority of the waiting order.
Its third case fails with the second half alone.

**Cost.** One byte in a message that is sent only around a change. A key that was removed and is added again with an empty disk now counts as emptied until it has crossed.
