# With f witnesses down, one wrong clock decided an expiry

**Found by** reading what [outage-outlasts-expiry](outage-outlasts-expiry.md) had left, against the manual's "a certificate expires by most witnesses' clocks".

**How it showed.** In the simulator f witnesses were down, and one other clock was two hours slow. A certificate expired while the coordinators were dead, and its commit was saved afterwards. With that clock fast instead, a lying leader ended a certificate an hour early.

**A wrong guess.** I expected the slow clock alone to do it. It does not: the log's time goes on by the other signer's steps. Only time that passes in an outage was lost.

**Cause.** A reading that was over 2 s old was dropped. The clocks that remained had no majority, so the whole range between them was allowed.

**Fix.** A silent witness counts as one more clock like the fresh ones that its last reading agrees with, within 100 ms and 1% of its silence. It never gives a time of its own beside a fresh quorum, so its drift is in no answer.

| option | why not |
|---|---|
| Count the old reading itself, less 1% for drift | After an hour's silence the time is 36 s behind, and an expired key is served for that long. |
| The same, with no allowance | A reading from before all clocks were mended would join one fast clock, and end certificates. |
| Refuse whatever either clock calls expired | One fast clock would end every certificate. |

**Tests.** `TestASlowClockBesideAbsentWitnessesKeepsNoExpiryBack` and `TestALeaderAndAFastClockBesideAnAbsentWitnessBringNoExpiryForward`, which failed before, and `TestASilentWitnessSidesWithTheClockThatItAgreesWith`.

**Cost.** Two more searches of a few numbers for each silent witness.

**What is left.** A witness that has started since the others went down has no reading of them. Nor does an old reading help once 1% of the silence exceeds the error. One slow and one right clock then look just like one right and one fast, which is a limit in the manual.
