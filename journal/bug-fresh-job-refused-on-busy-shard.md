# Just after a long pause of the agent, a busy shard refuses new jobs (open)

Found by an independent test of the [fix for calls that lay in a paused agent](bug-abandoned-apply-pays-twice.md), which caused it.

**How it shows.** A shard has 500 new ids a second, and the agent is paused for 60 s. For 10 s after that, new jobs with an id get `deadline_exceeded`, with nothing written.

**Cause.** Such a call is dated from before the pause, and the shard's [traces](bug-busy-shard-ends-late-call.md) do not reach back that far.

**Why it is open.** The agent cannot tell a new call from one that was made during the pause. An empty socket would not show it, since a call can also wait in its caller, for a connection or a stream.
A shorter time than 10 s would refuse fewer, and risk paying twice, which is worse. No other rule was tried. Trusting a caller's `firstTriedMs` instead [paid a job twice](bug-fast-caller-clock-pays-twice.md).

**Test.** `test/known/fresh-job-refused-on-busy-shard`.
