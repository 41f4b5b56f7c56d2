# After a restart, a witness that was refilled says that its log begins at batch 1

Found by an independent test of a fix for [start-reads-all-older-log](start-reads-all-older-log.md), which had caused it. No release had it.

**How it showed.** The first `history` after such a restart exited with 1, and a new archive logged a gap.

**Cause.** For unread segments, the store guessed its first batch from the first one's start, which was from before the refill. The store's model test had been changed to index all log before it compared the bounds, and so hid that.

**Fix.** That change is undone, and so is the change to the test.

**Test.** The store's model test.

**Cost.** The slow start was back, until [indexes were saved](start-reads-all-older-log.md).
