# A gRPC caller who followed the error table paid twice

Found by an independent test that followed up leads in the clients.

**How it showed.** A worker retried `Apply` after `UNAVAILABLE`, which the manual equated with "nothing was written". Three kills of its agent doubled 11 to 17 payments.

**Cause.** A gRPC caller always gets a status. Its library makes `UNAVAILABLE` for a broken connection, `DEADLINE_EXCEEDED` for a late reply and `RESOURCE_EXHAUSTED`
for a large one, and only the text told those from the agent's refusals.

**Fix.** Each refusal of the agent has the trailer `lockledger-written: no`, and any other failure of `Commit` or `Apply` is an unknown outcome. The mark is on
the definite answer, because a dead agent can mark nothing.

Moving the agent's refusals to codes that no library makes was ruled out. There are only seven, the agent already uses six, and callers that
retry on `UNAVAILABLE` would pay twice all the same. No change to the agent can help such a caller: it has to follow the changelog's step.

**Tests.** `TestAgent/own_refusals` gets the same codes from the library and from the agent, and failed before. The original reproduction stops retrying as soon as the manual
mentions gRPC, which proves nothing. So it was also run with a worker that retries exactly when it sees the trailer.

**Cost.** A request that cannot be decoded is refused by the library without the mark, and so reads as unknown.
