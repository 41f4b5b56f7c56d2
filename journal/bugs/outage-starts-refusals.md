# After an outage, a lightly loaded client refuses calls (open)

**Found by** an independent test of [the refusal of calls in an overload](overload-collapse.md#refusing-calls), which caused it. That page has the figures, and an attempt that failed.

**How it shows.** An outage outlasts the calls' deadlines. The client then refuses new calls that would have succeeded. They write nothing.

**Cause.** Calls that miss their deadlines in an outage look like those that miss them in an overload. The earlier fix stays, since a lasting collapse is worse than a moment's refusals.

**Test.** [outage-starts-refusals](../../test/known/outage-starts-refusals), which is expected to fail.
