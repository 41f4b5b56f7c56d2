# On a busy shard, a call with an id still gives up after a long outage (open)

This is what is left of [outage-ends-call-with-id](bug-outage-ends-call-with-id.md), which also lists what else was tried.

**How it shows.** A call that was out of reach for two minutes looks back about that far. If the shard had over about 100 new ids a second one retention earlier, its traces are too short, and the call
gives `ErrLapsed` with nothing written. A restored shard has no traces from before, nor has one that ran under rules 1.

**Why no fix is whole.** The call may have been cut off while the shard went on and forgot its id. Only the shard's memory can rule that out without trusting a clock, and a wait has no limit while memory has.
The call must then either give up or risk paying twice.

**Test.** `TestAShardThatHasLetAnIDGoNeverVouchesForIt`, whose last check is expected to fail.
