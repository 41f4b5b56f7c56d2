# A rolling restart spoiled a running backup

An independent test of the tools restarted two witnesses in turn, early in a long download. The finished download was thrown away for want of a majority.

**Cause.** The links for vouchers lay idle meanwhile. `ask` used a kept link once, and took its death for the witness's. The taker gave up after one poll.

**Fix.** `ask` dials again, once, if a kept link fails for any reason but silence. Repeating after silence too would double every wait for a witness that hangs. A cut that has begun [asks for 30 s](backup-silently-stale.md).

**Tests.** `TestALinkThatDiedWhileIdleIsDialledAgain` and `TestASilentWitnessIsGivenUpOnce` in `ask`.

**Cost.** None.
