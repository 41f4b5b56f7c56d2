# A restore to a commit's cursor kept a third of the earlier payments

An independent test of the feed found this. One shard took 60 payments, and 3 s later another took one more. A restore to that commit's cursor had about 20 of the 60.

A reader that is catching up gives the shards one batch each in turn, so a busy shard falls behind in its cursors. `restore` checked only that no transfer was halved.

It now refuses a cut that keeps a write and drops an earlier one, or that keeps a write from after the end of another shard's archive. It lists the cuts on each side.
The check is in `follow/together.go`, and has two steps:

1. Was a shard's first dropped write countersigned by a majority before another's last kept write was seen? Both writes were already known, so the usual restore reads nothing more.
   Clocks that were set back also raise this suspicion.
2. If so, does the merge by which `history` finds its cuts put them in that order too? Cites and steps of the clocks overrule times there, and without this a restore could refuse the cuts that it offers.

Comparing only the times at which the two were seen would refuse an export's own cursor, whenever one shard's disks were slower.
Merging the feed by time lost on paper. Its stored batches have no times, a live reader would wait for the slowest shard, and cursors that users have saved would stay wrong. A tolerance of a second would have left a second's payments to lose.

`TestACutThatKeepsAWriteAndDropsAnEarlierOneIsRefused` fails without the fix.
