# A minority on thin links stopped all grants at a large write

Found by an independent test of large frames. The [fix for large writes on thin links](large-write-storms-epochs.md) brought it.

**How it showed.** Two of five witnesses have 6 Mbit/s, and the others 1 Gbit/s. In 9 of 20 writes of 960 KB, another client's read took from 0.5 to 1.1 s. An honest leader could get a delay record.

**Cause.** The leader gave the whole frame to one witness at a time, first to those that had signed the last small batch, which shows their delay and not their bandwidth. It waited a second for each copy, while witnesses that had offered the frame held the batches.

| tried | result |
|---|---|
| Remember for the term whose last copy was slow, and give to those last | Each epoch still waited once for each thin link. |
| Also cut a turn to 250 ms when the one before has run out | Where all links are thin, the copies filled them all and cost the epoch. |
| **Send pieces** | No wait, and no link is filled. |

**Fix** (`coordinator/copies.go`). A frame leaves in pieces, which double from 16 KiB while the link takes each within 10 ms. Batches pass between them, and each shows the link's pace.
Pieces go to the witnesses that would be done soonest, as many as f+1 still need, and to any other that has begun and is within 100 ms of its end. So a thin link gets a piece or two, and a thin link of the leader's own carries few spare bytes.
No clock of a witness has changed, so a cheat gains nothing.

**Test.** `TestALargeFrameGoesRoundAMinorityOnThinLinks`. Each write stops grants for 9 ms, the first too, and leaves no record.
On real processes on a busy machine, the longest read beside 40 writes took 194 ms. With the first release it was 373 ms in 20.

**Cost.** One more message between servers. On a fast link the first MiB takes about 7 ms to leave, in place of 1 ms for each copy.
Where the leader's own link is thin, one write of 1 MiB cost an epoch in 46 of 115 runs at 8 Mbit/s, against 40 of 115 without pieces. That is decided while the frame comes in.
With the client on the leader's side, it did in 1 of 8 runs at 15 Mbit/s, against 6 of 8, and in none at 30.
