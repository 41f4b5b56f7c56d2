# A queued `Apply` was passed by later reads and writes

Found by an independent test of shards.

**How it showed.** A client that had been quiet for 50 s queued a debit behind a holder. When its turn came 15 s later, a read and another debit that had joined after it went first. The leader was honest, and there was no evidence.

**Cause.** An `Apply` cites the last batch that its client has seen, and had to run within 54 s of that. A quiet client's window was nearly over when it drew its ticket. At its turn the rules
released it as late, and the client silently sent it again, to the back.

**Fix.** Under rules 2, an `Apply` that has to wait gets its 54 s from the batch that gives it its tickets. The cite is there so that no delay lets a job outlive its id, and an id with an open ticket cannot lapse.
The client never again sends an `Apply` that has had a ticket. Clients of the previous release gain from the rule too.

Fetching a fresh batch before sending would need no new rule. From the leader, that is a frame which is no write, so it could be held back without a record. From the witnesses, it costs each quiet client a round trip.

**Test.** `TestAnIdleClientsApplyKeepsItsPlace` in the simulator, which failed before.

**Cost.** While a shard is still under rules 1, such an `Apply` gives `ErrUnavailable`.
