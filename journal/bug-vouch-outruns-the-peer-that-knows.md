# `--vouch` was accepted before the peer that knew better had answered

Found by an independent test of the core.

**How it showed.** Two near witnesses lost power, one came back on an old disk, and both were vouched for. The third had run throughout, 40 ms away, and knew of a later write. That write was lost, in 4 runs of 4.

**Cause.** A vouched witness resumed on the first f answers. After a power cut the nearest peers are just those that have forgotten.

**Fix.** It waits for all its peers, or 3 s more once f have answered. That takes a timer, because `--vouch` exists for a peer that never returns, and nothing tells such a peer from one that is
still being dialled. Three seconds cover a dial that times out and its repeat. To go on listening after resuming would come too late: the two open an epoch within milliseconds.

A peer that is out of reach for longer cannot refute the word, which stays among the README's limits.

**Test.** `TestThePeerThatRefutesTheWordNeedNotAnswerFirst`, which failed before. The vouched half of `TestWitnessThatStopsDuringAnUndoReturns` has a silent peer, and so now lets those 3 s pass.

**Cost.** While a witness is missing, service returns 3 s later after `--vouch`.
