# The feed waited for each former witness in turn

**Found by** an independent test of the fix for [feed-ends-at-a-hand-over](feed-ends-at-a-hand-over.md), which caused it. Six witnesses that had left and did not answer put off `ErrGap` by 6 s.

**Cause and fix.** Each got its second, one after another. The one that last had a page is still asked first, and then all the others together.

**Test.** `TestWitnessesThatHaveLeftAreNotAwaitedInTurn`.

**Cost.** A gap can still take 2 s longer to report, and one page may be fetched several times.
