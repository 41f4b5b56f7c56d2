# A witness that was lost beside a large write stopped all grants for a second (narrowed, still open)

Found by an independent test of large frames. The [fix for large writes on thin links](bug-large-write-storms-epochs.md) brought it.

**How it showed.** On links of 200 Mbit/s, f witnesses lost their power while a write of 960 KB was on its way. In 4 of 24 trials every client waited for over a second.

**Cause.** The leader gives a large frame to one witness at a time, and waited a whole second for a copy that could not leave. Meanwhile a living witness that had offered the frame held the batches.

**Fix** (`coordinator/spread.go`). While f+1 witnesses have been heard within 50 ms, only those get the frame or count as having it. The turn of any other ends at once.
Waiting until the witness is no longer up would need no new timer, but takes 200 ms. A false alarm costs only a copy. No clock of a witness has changed, so a cheat gains nothing.

In 50 trials with three and five witnesses, the median gap is about 65 ms. One took 292 ms and the rest at most 140. One write of 1 MiB at 15 or 30 Mbit/s still costs no epoch.

**Test.** `TestAWitnessThatIsLostDuringItsCopyKeepsALargeFrameFromNoOther`. The gap is 91 ms with three witnesses and 132 with five, and was 1.04 and 1.08 s.

**Still open.** That is over the promised 50 ms, which the test marks as expected to fail. Batches are held until the copies have arrived, and each takes 40 ms on such a link.
A client also waits up to 4 s for its own copy to a lost witness. That delays its offers to the others, but not the leader's copies.
