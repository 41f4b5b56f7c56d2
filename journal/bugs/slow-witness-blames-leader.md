# A witness on a thin link blamed an honest leader

Found by an independent test of slow links. The first release has it too.

**How it showed.** One witness of three is behind 10 Mbit/s, and falls behind. It records that a frame was unstamped for 2 s, though no call took over 58 ms.

**Cause.** It timed the leader by when the next batch arrived. That batch was cut before the offer, and had spent seconds in the link's queue.

**Fix** (`followPeers` in `witness/excuse.go`). Time counts against the leader only up to a moment whose batches the witness has stored, including all that its peers had by then. Expiries and other shards' outcomes are timed by the same clock.

**Not chosen.** Waiting until a batch logs a countersignature that followed the offer would spare a leader that logs none.

Heeding only the peers that were up left a record in 2 runs of 23. One peer's news was seconds old, and the other had been silent for 411 ms.

**Test.** `TestAWitnessOnAThinLinkAccusesNobody`.

**Cost.** A witness that lags signs a true record later, by its lag. If its peers' news is a second late as well, it cannot tell that from a slow leader.
