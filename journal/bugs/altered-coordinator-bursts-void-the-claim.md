# A leader that floods the witnesses with idle batches has no late reply claimed

**Found by** an independent test, with an altered coordinator.

**How it showed.** The leader kept each reply back for 200 ms. Meanwhile it sent 240 batches without frames, each with an old certificate and 15 copies of an old notice of room. The claim listed all 16 late replies apart.

**Cause.** Checking those batches made the witnesses wake late and work long, which a claim takes off as the bank's own delay. Only padding with frames was known.

**Fix.**

- Witnesses refuse, and sign a finding for, what no honest leader sends: one witness's notice twice, a certificate that is no later than the log's, and notices of room that change nothing.
- An empty batch is valid, and so are late notices of silence and a repeated parcel. So a claim counts those. Where there are 16 more than one for every 25 ms, it takes off no time away and no work. An idle leader sends one every 50 ms.

The second is the claim's job because a witness cannot judge a rate. One that has been paused gets an honest leader's batches all at once. The claim goes by the majority's times, and lets the gap before such a bunch count in full.

**Tests.** The cheat `pad-certificate`, `TestAFloodOfIdleBatchesExcusesNoLateReply` and `TestTheBatchesThatPileUpInTheWitnessesStallAreNoFlood`.

**Cost.** An honest leader also cuts an empty batch for a frame that the rules skip. If a client sends it a stream of those while nothing else runs, a stall of the witnesses at that time is charged to it.

**Left.** Messages that never enter the log can keep witnesses busy too, and [the log can still be padded](../../docs/known-issues.md#evidence-and-audits).

**What failed.** Leaving out only those batches' own work did not help, since most of the delay shows as time away. Ending the excuse at the reply's certificate would not either: the leader can flood first and stamp afterwards.
