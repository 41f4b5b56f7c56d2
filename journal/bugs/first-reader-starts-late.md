# A cluster's first reader could skip up to 2 s of commits

**Found by** a test of [another fix](clock-step-moves-feed-start.md), which the same code defeated.

**How it showed.** A reader began from now, and was cut off for a second. Ten payments and 9 MiB of other changes followed. It then started after all of them, with no error.

**Cause.** Until they hear of a reader, witnesses keep only 8 MiB of changes. To spare the first one a gap, a start that met one within 2 s began afresh.

**Fix.** `Changes`, `changes --follow` and the agent give `ErrGap` there. `Cursor` and `changes --cursor` still begin afresh, since their caller waits, and the later instant is within its call.

**Cost.** The first reader can get a gap if 8 MiB change while it links. The witnesses then know of it, so a second try works.

**Test.** `TestAFirstReaderSkipsNoCommitThatIsNoLongerKept`, on real processes.
