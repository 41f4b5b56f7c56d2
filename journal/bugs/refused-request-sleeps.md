# A refused request could sleep for minutes

Found by random runs with low limits, across shards: 4 of 800 ended with a call that was never answered.

**How it showed.** A request that the shard had refused for lack of room was not sent again for 1 to 12 minutes, long after there was room.

**Cause.** Refused requests wait at least two rounds. The mean round leaves outages out, but for a session's first round, which it takes as it is. So a pause or an outage at the start made every later refusal wait twice as long.

**Fix.** The wait is never more than `longestRefusal`, as the manual already said.

**Test.** `TestARefusedRequestIsSoonSentAgainThoughItsSessionBeganInAPause`.

**Cost.** None.
