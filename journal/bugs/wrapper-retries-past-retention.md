# The wrappers retried until the id had lapsed, and paid twice

Found by an independent test of the connectors.

**How it showed.** An `apply` under an id was saved, and its agent died before the reply. With a retention of 5 s and `retry_for=100`, the retry that got through
after 80 s paid again.

**Cause.** The wrappers knew only the caller's limit, and nothing of the retention.

**Fix.** A retry carries `firstTriedMs`, and the agent refuses it once that is longer ago than the retention. The wrapper then raises the unknown outcome.
This is the bound that Go's `Update` has. The wrapper measures the age on a clock that counts sleep, and turns it into a time of day only as it sends.

Two simpler rules fail:

- *Stop after 60 s in doubt.* The cluster's extra minute is already spent on calls that wait, so with a short retention a retry at 59 s can still be too late.
- *Send an age, or let the wrapper learn the retention.* A retry can lie for any time in the socket of a paused agent. Only the agent can tell when it arrives.

What remains is a clock that is set back while a retry lies in the socket, or an agent paused for a minute in the few instructions between its check and its call.

**Tests.** `TestAgent/late_retry`, and "no retry is made once the id may be forgotten" in both languages. All failed before.

**Cost.** `Acquire` and `Apply` have one more field. An older agent refuses it as unknown, so with one the wrappers fail a retry under an id, and never repeat a job.
This left [the retention's last minute](wrapper-retry-pays-redelivery-twice.md) open.
