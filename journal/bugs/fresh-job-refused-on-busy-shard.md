# Just after a long pause of the agent, a busy shard refused new jobs that gave no date

Found by an independent test of the [fix for calls that lay in a paused agent](abandoned-apply-pays-twice.md), which caused it.

**How it showed.** A shard had 500 new ids a second, and the agent was paused for 60 s. For 10 s after that, new jobs with an id and no `firstTried` got `deadline_exceeded`, with nothing written.

**Cause.** Such a call counts as tried before the pause. The shard kept [traces](busy-shard-ends-late-call.md) of only the last 16,000 ids that it had forgotten, which was 33 s of this load.

**Why the agent cannot mend it.** A new call and one that was made during the pause can be the same bytes at the same moment, since a call can wait in its caller's library.
The plan was to delete the agent's notes of its pauses once ids had dates. That holds only for jobs that give one.

| option | verdict |
|---|---|
| Date a call when it is read, and delete the pauses. | It would save 116 lines and two timers. But that is the code that paid up to 11 of 200 abandoned jobs twice. |
| Date no call before the queue of connections was last empty. | Tried earlier. All 8 new jobs went through, but a redelivery that had waited behind five other calls in Node's pool came on a new connection, and was paid twice. |
| Doubt only the connections, or the processes, that lived through the pause. | Not built. It would serve `curl`, and still refuse a worker that keeps its connection. |
| Refuse an id that has neither a date nor a stamp. | Not built. It breaks the manual's first example. |
| Have the shard keep its traces for a time, and not up to a count. | Chosen. A trace has 8 bytes and lasts 10 minutes, beside an id's 48 bytes for an hour. |

**Fix.** Under rules 3 the traces last 10 minutes, so the shard answers for the very id and the agent's caution refuses no new job. A job that gives `issued` does not depend on the pauses at all.
On real processes with the load above, all 8 new jobs are now paid.

**What is left.** After a pause of over 10 minutes the refusal is back. Any bound on memory has such a limit, for ids without a date.

**Test.** `TestARetryKeepsItsFirstTrysWatchOnTheID` lets 30,000 ids lapse. A paused agent then refuses the job that was paid, and pays a new one.
