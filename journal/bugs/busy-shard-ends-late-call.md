# On a busy shard, a call with an id can still give up after a long outage

This is what is left of [outage-ends-call-with-id](outage-ends-call-with-id.md), which also lists what else was tried.

**How it shows.** A call that was out of reach for two minutes looks back about that far. If the shard had over about 100 new ids a second one retention earlier, its traces are too short, and the call
gives `ErrLapsed` with nothing written. A restored shard has no traces from before, nor has one that ran under rules 1.

**What is fixed.** The look went back by the client's clock, although ids lapse by the log's age, to which an outage adds a second. It now also cites a batch that its session had seen before the call.
If an `Apply` could still cite that batch, no id of the call's time has lapsed, and no trace is needed. So a client that is in use comes through an outage of the whole shard, however long and busy.
On real processes, with several hundred ids a second and every node paused for 73 s, two new jobs gave `ErrLapsed` before, and now commit. The repeat of a paid job is refused as before.

**Why the rest has no fix.** A client that is new or was idle has no such batch, and for one that was cut off the shard has gone on. It may then have forgotten the id. Only the shard's memory can rule that out
without trusting a clock, and a wait has no limit while memory has. The call must either give up or risk paying twice.

**The end of it.** A [dated id](../client-ids.md) needs no trace, so its call passes after any wait. The look back is gone. An undated call is refused only where the shard truly cannot tell, which is a limit.

**Tests.** `TestADatedJobThatComesAfterTheRetentionIsRefused`, `TestAnOutageOfTheWholeShardDoesNotMakeACallLate` and `TestAnUndatedCallIsRefusedOnlyIfItBeganWithinTheRetention`.
