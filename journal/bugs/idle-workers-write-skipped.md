# An idle worker's write was skipped, and reads passed it

A worker behind a gateway that had been idle for a lease signed its first frame, and left the next unsigned. The rules judged all of a batch's frames by the state before it, in which nothing vouched for the session.
So if both came in one batch, the unsigned frame was skipped, and with it any write behind it. The bundle was in the log, so no witness held a batch for that write. A leader that kept its answer from the gateway could let reads pass it, with no record.

A review found it by reading, and `TestAnIdleWorkersWriteIsNotOvertakenBehindItsUnsignedRead` showed it. The worker could have signed until its first frame was certified, but slow rounds would then cost more signatures.
A signed frame now vouches for those behind it in its own batch, as it already did for the next batch.
