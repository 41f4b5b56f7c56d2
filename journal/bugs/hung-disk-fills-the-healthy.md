# One hung disk filled the healthy witnesses' disks

**Found by** an independent test of disks. One witness's disk hung during a checkpoint. Ten seconds later a healthy one died of a full disk, and often again at every start.

**Cause.** Witnesses write checkpoints in turns, and the hung one kept the turn. The others, like a witness that is still recovering, waited until the log was eight times as long as usual. That is more than the limit on records leaves room for.

**Fix.** A witness stops waiting for its turn, in any standing, once the log since its last checkpoint is as long as the shard's part of that limit. The bound comes from the same figure as the budget, and holds whatever the reason for the wait.

**Test.** `TestHungPeerDoesNotLetTheLogOutgrowItsRoom` fails without the fix.

**Cost.** Near the limit, two witnesses may write a checkpoint at once.

**Dropped on paper.** Ignoring a peer whose tip stands still needs a timer, and misses a disk that is merely slow, and a witness that is recovering.
