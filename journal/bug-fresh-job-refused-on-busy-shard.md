# Just after a long pause of the agent, a busy shard refuses new jobs that give no date (open)

Found by an independent test of the [fix for calls that lay in a paused agent](bug-abandoned-apply-pays-twice.md), which caused it.

**How it shows.** A shard has 500 new ids a second, and the agent is paused for 60 s. For 10 s after that, new jobs with an id and no `firstTried` get `deadline_exceeded`, with nothing written.

**Cause.** Such a call is dated from before the pause, and the shard's [traces](bug-busy-shard-ends-late-call.md) do not reach back that far.

**What is fixed.** A call with [a stamp](bug-fast-caller-clock-hides-retries.md) is dated by that alone, so the wrappers' new jobs go through: 8 of 8 on real processes.

**Why the rest is open.** Without a stamp, a new call and one that was made during the pause can be the same bytes at the same moment, since a call can wait in its caller's library.
To serve the first is then to pay the second twice, which is worse.

**What failed.** The agent noted when its queue of connections was last empty, and dated no call before that. All 8 new jobs went through.
But a redelivery that had waited behind five other calls in Node's pool of one connection came on a new connection too, and was paid twice. Without the change it is refused.

**Test.** `test/known/fresh-job-refused-on-busy-shard`.
