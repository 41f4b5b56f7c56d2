# One slow clock dated a proof

**Found by** reading what [keep-drops-log-by-a-slow-clock](keep-drops-log-by-a-slow-clock.md) had left unchanged.

**How it showed.** With one of two signers' clocks two hours slow, `verify` said that a grant was "countersigned by oslo, rome at 07:00". Oslo had signed 09:00. The TypeScript verifier said "witnessed at 07:00".

**Cause.** Both printed the certificate's earliest time, which the format calls the proof's, as if all signers had given it.

**Fix.** Both give the earliest and the latest signer's time, and `--json` has `latest_time` or `latestTime`. Of f+1 signers one has a right clock, so the range holds a true time.

**Not chosen.** Printing one time unless the signers are far apart needs a threshold, and hides a smaller error.

**Tests.** `TestOneSlowClockDoesNotDateAProof`, which failed before, and "one slow clock does not date a proof" in the verifier.

**Cost.** A longer line. No format changes.
