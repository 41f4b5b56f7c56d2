# An hour of the main job in the books

The archive, the book and the commands that read them had only been measured on minutes of log. This is one run of 61 minutes, on seven virtual machines of 8 cores: three witnesses, a coordinator, the load, an archive that counted hours, and an archive with a book.
The load was the main job with an id on each transfer: 3 million records, 433 million grants and 39 million transfers. The hosts took 0.2 to 1.1 cores from each machine.

**What differed from real use.** The disks were too small. So states were thinned after 6 minutes, the book's machine kept no states, no volume grew past 4 GB, and old files moved to a second disk or to memory. Some of a cold read therefore came from memory.
The build was from before the book's stages ran side by side.

**The cluster did not serve the burst.** It held 120,000 a second for 50 minutes, with a p99 of 565 ms in the first 30. It served 105,000 in the burst, and fell behind in the last ten minutes, so 7.5 million jobs never began. No call failed.
The hosts took the most then, and each node had grown from 1.8 to 4 GB with the hour's ids. [A later look](an-hour-of-ids.md) found no leak, a load that was short of cores, and collections that grew longer. The most that the keepers met was 137,000 a second for two minutes.

| | measured | target |
|---|---|---|
| the archive | no gap, 0.3 cores, 0.2 GB, and at most 40 s behind | to keep up |
| the book | 1.1 cores, up to 6.9 GB, 11 s behind and at most 29 | to keep up |
| `job`, cold | 0.05 to 0.08 s | 0.2 s |
| `statement` of 4,878 lines, cold | 0.82 s | 1 s for the mean week's 4,400 |
| of 7, 836 and 78,432 lines | 0.06, 0.22 and 4.7 s | |
| `verify` of the 4,878 | 0.67 s, for 21 MB | 2 s |
| 16 such statements at once, from the book's server | 4.6 s | |
| a statement up to the present, from that server beside the load | 3 to 10 s, and none of 76 failed | |
| `export --at`, 11 times beside the load | 37 to 170 s | 2 minutes: **missed** |
| `export --at`, 30 minutes after a state, as in a thinned archive | 682 s, before the cure below | |
| `claim` of the hour with no counts: 771 million calls | 22 minutes on 1.4 cores, and over 27 before it read only the records that have waiters | |
| counting an hour in the keeper | 24 minutes and up to 5.5 GB for the first, which had 42 minutes of load | to keep up |
| the log, and its tables of ids | 45.8 and 2.9 bytes a grant | |
| a state | 0.88 GB at first, and 2.2 GB at the end | |
| the book | 39 GB, or 1,000 bytes a transfer | |

## What it showed

**An export took too long once the states were large,** since they then lie six minutes apart. Half of its time went to finding the last write before the cut and the first after it, which only a restore prints.
It no longer does that. On a shorter log it went from 53 to 24 s. On this one it took 147 s for a moment ten minutes after a state. So the worst case of six or seven minutes is about two minutes by computation, and the usual one 80 s.

What is left is the ledger's own replay, on one core. In a profile of a short log, that was 80% of the time before the file is written. The other 20% reads the log once beforehand, to find the moment, and could run beside the replay.
More states would help too, but twice as many would add about 2 bytes to a month's 54 for a grant. Nor can the archive place one just before midnight, since it copies the witnesses' checkpoints as they come.

**The states used up the margin for bytes.** With 2.2 GB an hour, a month would have taken 57 a grant. States are now [compressed too](smaller-archives.md).

**A question about the present waited for the book to replay a whole file of log,** which is 12 s of this load, on one core. [That now runs in stages](the-book.md#measured), and on a machine of 32 cores three such questions took 1.0 to 2.7 s. A question about an earlier period does not wait.

## A month, by computation

Nothing here ran for a month. At 311,000 million grants the archive would take 17 TB, and the book 28 TB.
A look-up reads each volume's table, so a month adds about what [739 small volumes](the-book.md#measured) cost, which is under 0.05 s.
