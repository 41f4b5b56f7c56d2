# A minority on thin links stopped all grants at each large write (narrowed, still open)

Found by an independent test of large frames. The [fix for large writes on thin links](bug-large-write-storms-epochs.md) brought it.

**How it showed.** Two of five witnesses have 6 Mbit/s, and the others 1 Gbit/s. In 9 of 20 writes of 960 KB, another client's read took from 0.5 to 1.1 s.

**Cause.** The leader gave the frame first to the witnesses that had signed the last small batch, which shows their delay and not their bandwidth. It then waited a second for each copy, while witnesses that had offered the frame held the batches.

**Fix** (`coordinator/spread.go`). The leader remembers for its term whose last copy took over 250 ms a MiB, and gives to those last. If all links are thin, the order is as before.
In three runs of 14 writes, two had one read of 930 ms, at the first or second write. No other read took over 60 ms.

**Test.** `TestALargeFrameGoesRoundAMinorityOnThinLinks`. The second and third writes stop grants for 9 ms, and did for 460.

**Still open.** In each epoch the leader learns of a thin link by waiting for it once, which the test marks as expected to fail.
Until another copy has been quick, it cannot tell that link from its own being thin, and there copies side by side cost it the epoch.
Two such waits can outlast the 2 s for which a witness lets an offer of 1 MiB stay open. In the simulator the honest leader then gets a delay record, and keeps its epoch.

**Tried.** Cutting a turn to 250 ms when the one before has run out. That failed `TestALargeWriteOnThinLinksCostsNoEpoch`, where all links are thin, and was reverted.

**Cost.** None was measurable where the leader's own link is thin. With this fix and that for [a lost witness](bug-lost-witness-stalls-large-write.md), one write of 1 MiB cost an epoch in 7 of 24 runs at 8 Mbit/s and in none of 24 at 15, as without them.
