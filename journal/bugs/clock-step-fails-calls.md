# clock-step-fails-calls

**Found by** an independent test of disks. When the witnesses' clocks stepped 15 minutes ahead, nearly every client got an unknown outcome.

**Cause.** Idle sessions were forgotten by log time, which follows such a step.

**Fix.** Under rules 2 they go by a clock that starts at the log time of the raise and runs with the log's age, whose steps are cut to a second. So no session's date has to be converted.

Tests had made clusters forget by just such a jump. They keep that by `sim.Config.Hasty`, or they would have stopped reaching forgotten sessions.

**Test.** `TestAStepOfTheClocksForgetsNoSession`. **Cost.** An outage no longer counts towards the ten minutes.
