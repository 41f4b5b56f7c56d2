# A lightly loaded archive outgrows the manual's figure

**Found by** an independent test of claims and the archive.

**How it showed.** The manual allowed 180 bytes a grant. At 20 transfers a second the archive took 298 to 434, and an idle cluster of five witnesses wrote 1 GB a day. An archive of 8 GB then holds about eight days.

**Cause.** The figure omits each batch's own cost: about 1.5 kB, eight times a second, when idle.

**Open.** No fix has been tried.

**Case.** [test/known/archive-outgrows-its-sizing](../../test/known/archive-outgrows-its-sizing)
