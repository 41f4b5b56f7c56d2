# After 30 s of outage an agent refused the calls in its line

**Found by** an independent test of [the line](../a-line-at-the-agent.md), which had caused it.

**How it showed.** An `Apply` with a deadline of 50 s ended as unknown 30 s into an outage, after 25 s of waiting.

**Cause.** Each time that the line was served, it asked whether the agent had been without the witnesses for 30 s by now, and not by the call's arrival.

**Fix.** It goes by the arrival. A call that has no deadline and is to give up in an outage does so after 30 s of its own.

**Test.** `TestCallsOutlastAnOutageInWhichNoKeyIsConfirmed`.

**Cost.** None.
