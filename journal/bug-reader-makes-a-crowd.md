# Readers' sessions help a leader to starve a holder (open)

Found by reading, in an attempt on the client with a provider's keys ([provider-keys.md](provider-keys.md)).

**How it shows.** In the simulator, a holder's frame shares one batch with those of 100 readers' sessions. The leader then ignores the holder and the witnesses' offers.
The holder sees its lock lost in time, so no grants conflict.

| lease | alone | after that batch |
|---|---|---|
| 1 s | lost | lost |
| 2, 2.5 and 3 s | kept | lost |
| 3.5, 4 and 5 s | kept | kept |

**Cause.** A client takes the depth of a batch's tree for the size of the crowd, and in a crowd it waits two renewals before it turns to the witnesses (`session/relay.go`). Replacing the leader then takes too long.

**No fix was tried.** That wait is what keeps thousands of clients from [collapsing](many-clients.md) after a pause. A shorter one for holders has to be measured under such a crowd, once that crowd's resends have a budget.

**Test.** `TestACrowdHelpsNoLeaderToStarveAHolder`, which is expected to fail.
