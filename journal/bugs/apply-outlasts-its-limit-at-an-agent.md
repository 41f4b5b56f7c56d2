# Behind an agent, an `Apply` could run long after its 54 s

**Found by** reading. No release had it.

**How it showed.** An `Apply` lay in the socket of a hung agent, which ran it on waking, however late. A call also waited without limit for an agent, or for room on its stream, and then had another 54 s.

**Cause.** The first reading said that there was no limit at all. In fact a Go worker's calls are not patient in the agent, so the agent's client gave each its own 54 s. They began when the agent read the call.

**Fix.** The worker gives the call up at its own limit. It also sends that limit, as a time by the agent's clock, and the agent's session puts it into the request, so that the witnesses enforce it.
The worker learns that clock from a `Stamp`, which serves for 10 s. So its own time of day does not matter.

**Rejected.** *Send the time that is left.* That too begins when the agent reads it. *Rely on the `Cancel`.* It lies behind the call in the same socket, and the two race.

**Cost.** Eight bytes and a timer for each `Apply`, and one round trip to the agent in 10 s. Lateness has no proof, so an `Apply` that was sent ends as unknown, where a direct one is unavailable.

**The other languages** promise no such limit: their calls [wait for as long as their callers](waiters-give-up.md). No id depends on it any more, since a dated id that has been forgotten is refused as too old, and one without a date is kept.

**Test.** `TestAnApplyKeepsItsLimitBehindAnAgent`, which hung before.
