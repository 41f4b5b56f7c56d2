# A short frame behind a long one gets an honest leader blamed

Found in the witnesses' logs of [runs on separate machines](../limits-on-separate-machines.md#workers). The last release has it too.

**How it shows.** In three runs, witnesses signed a delay record which said that the honest leader had knowingly left a write unstamped for 9 to 19 ms. In one, three did so within 90 ms, and it lost its epoch. No call failed.

**Cause.** A near leader is offered only the name of a frame of 16 KiB or more, and asks for it if its client's copy is late. The session's next frame was offered whole if it was short.
The leader cannot stamp that before the long one, but its log showed that it had the offer. The witness meant to send the long one whole in that case, but chose again by its length.
It needs a busy client whose link to the leader is some milliseconds slower than its links to the witnesses, which one machine hardly gives.

**Fix.** A frame goes whole whenever a later one of its session does. Naming the later one too would save bytes, but a leader could then sit on it for one more round before its log showed that.

`TestAShortOfferBehindALongOneBlamesNoLeader` had the same record and complaint. We found the cause by reading, so only this ties it to the runs above: none of a dozen later ones had such a record.
