# A key's dead sessions shut its next worker out

Found by the work on [bounds](../bounds.md), which left it.

**How it showed.** In the simulator, with low limits, four workers of one key died in turn. If their sessions were all that the key may have, the fifth got `ErrDenied`, for up to ten minutes.
If their tickets were, it waited for a free record until their leases ended.

**Cause.** Limits are for each key, and counted the dead like the living. Tickets must stay for the lease, since their holder may trust them, and a session stayed for ten minutes, so that its frames could not be replayed.

**Fix.** Under rules 2 the ledger sums what each key's sessions take by the second in which they were last heard. That follows from the state, so checkpoints do not have it.

- Silent sessions' tickets do not count against the key's million, until there are four million. If they fill the key's share of the allowance, its [small requests for free records](waiting-gets-block-their-key.md) are still taken.
- A silent session counts as half. One that starts only thanks to that is a *guest*. Once guests have taken half their room, those that are silent and hold nothing are forgotten.
- Their frames are kept out by a floor for that key alone. So recent a floor for the shard would refuse other keys' first frames.
- A cut needs a session's cites. So a guest that has some stays until a parcel has come from that batch or a later one, and the shard asks for one with a commit that names no pin.

Only guests go early. The ledger cannot tell an idle client from a dead one, and a client whose session is gone cannot know whether its next `Apply` ran.
Forgetting the oldest would have given `ErrUnknownOutcome` to clients that the loop had not harmed before.

**Tests.** `TestAKeysDeadSessionsDoNotShutItOut`, `TestACrashLoopOfTransfersNeverUsesUpItsKeysSessions`, `TestAGuestIsForgottenEarlyAndItsFramesCannotReturn`, `TestAGuestStaysUntilAParcelMakesUpForItsCites`
and `TestAKeyWhoseWaitersFillItsShareIsStillGivenFreeRecords`.

On real nodes of 96 MiB, with room for 2,688 sessions, 3,873 clients in turn each made one transfer across two shards, the last 1,200 within a minute. A witness and a leader were killed and a witness paused meanwhile. None was refused, and the sums were right.

**What failed.** Forgetting guests could leave an empty list in the roster, on which the next checkpoint crashed. One of 150 random runs with low limits showed it.

**Cost.** A key in a crash loop leaves the others a fifteenth of a share, where it left an eighth. A guest that idles for 3 s may be forgotten, so its client [looks before it sends](idle-guest-gets-unknown-outcome.md).

**What no rule can give.** Memory is finite, and a paused holder may trust its lease. So once dead workers' locks fill all that their key may have, a large request waits until their leases end.
Likewise the guests' room, a sixteenth of the sessions' share, is free again only some 5 s after their locks are.
