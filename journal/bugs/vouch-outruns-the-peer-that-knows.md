# `--vouch` was accepted before the peer that knew better had answered

Found by an independent test of the core.

**How it showed.** Two near witnesses lost power, one came back on an old disk, and both were vouched for. The third had run throughout, 40 ms away, and knew of a later write. That write was lost, in 4 runs of 4.

**Cause.** A vouched witness resumed on the first f answers. After a power cut the nearest peers are just those that have forgotten.

**Fix.** It waits for all its peers, or 3 s more once f have answered. That takes a timer, because `--vouch` exists for a peer that never returns, and nothing tells such a peer from one that is
still being dialled. Three seconds cover a dial that times out and its repeat. To go on listening after resuming would come too late: the two open an epoch within milliseconds.

A peer that is out of reach for longer cannot refute the word, which stays among the README's limits.

**Test.** `TestThePeerThatRefutesTheWordNeedNotAnswerFirst`, which failed before. Two older tests vouch beside a silent peer, and demanded the very haste that was the bug.
`TestWitnessThatStopsDuringAnUndoReturns` now lets the 3 s pass. In `TestGaps` they take the place of an outage of 2.5 s, and its limit of 200 ms counts from their end.

Resuming at once when f peers remember this witness would have kept both tests. But such a peer may have been cut off from it before the write, so the loss would only be rarer.

**Cost.** While a witness is missing, service returns 3 s later after `--vouch`.
