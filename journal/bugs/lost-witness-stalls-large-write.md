# A witness that was lost beside a large write stopped all grants for a second

Found by an independent test of large frames. The [fix for large writes on thin links](large-write-storms-epochs.md) brought it.

**How it showed.** On links of 200 Mbit/s, f witnesses lost their power while a write of 960 KB was on its way. In 4 of 24 trials every client waited for over a second.

**Cause.** The leader gave a large frame to one witness at a time, and waited a whole second for a copy that could not leave. Meanwhile a living witness that had offered the frame held the batches.

**Fix.** The leader [sends pieces](thin-witness-stalls-large-write.md), side by side, and turns to another witness as soon as one's piece is late.
While f+1 witnesses have been heard within 50 ms, only those count as having the frame (`coordinator/spread.go`). That rule alone left gaps of 91 ms with three witnesses and 132 with five.

**Test.** `TestAWitnessThatIsLostDuringItsCopyKeepsALargeFrameFromNoOther`. The gap is 47 ms with three witnesses or five, and was over a second.

**What that left.** If a witness that already has the frame is lost, another must get a copy while the batches are held. That can pass the promised 50 ms, which `TestLosingAWitnessThatHasALargeFrameCostsOnlyTheCopies` marked as expected to fail.
Batches must be held from the offer on, or a leader could hold the write, so no gap can be shorter than the copies that are still needed. The first release has such gaps too:

| longest read, with 1 MiB on links of 200 Mbit/s | first release | now |
|---|---|---|
| simulator, one of the two that have the frame is lost, at 13 different times | 78 to 79 ms | 39 to 59 ms |
| the same, and the leader must fetch the frame | 76 to 77 ms | 36 to 84 ms |
| real processes on a busy machine, 30 trials side by side | median 101 ms, at most 182 | median 45 ms, at most 128 |

A client also waits up to 4 s for its own copy to a lost witness. That delays its offers to the others, but not the leader's copies.

**Two queues on a link do not help.** In the test the leader's fetch takes 40 ms, and the copy to the third witness 40 more. A holder could send that copy beside the fetch, which would halve the gap.
No design removes the other half: a write that f+1 witnesses have taken up must be in the log before any later request is answered, and that takes f+1 living copies.

**Mended** in that way. A witness that holds batches for a large frame [names it to its peers](../thin-links.md), which fetch it beside the leader. The gap in the test fell from 83 ms to under the 50 that it allows.
