# The agent was ready while it could get no lock

Found by an independent test of the fix of [requests-over-the-limit-spin](requests-over-the-limit-spin.md), which brought it about.

**How it showed.** With 19 MiB of `Apply`s waiting, a `Get` of a free record timed out, and `/readyz` gave 200.

**Cause.** A `TryAcquire` over a limit now gives `ErrBusy`, and the probe took that for a shard that answers.

**Fix.** That `ErrBusy` says why it came, and the probe fails on it.

**Test.** `TestAnAgentOverItsLimitIsNotReady`, which failed before.

**Cost.** None.
