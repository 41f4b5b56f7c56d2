# `CallOff` waits for a dead shard that has neither the job's id nor its records

**Found by** an independent test. **It is open.**

**How it showed.** With one shard of two down, 13 of 19 call-offs of jobs in the other waited until their deadlines.

**Cause.** A call-off must know whether a `run --once` has started the job. That is in the mark `ID#run-1`, which falls into any shard unless the id has a tag.

**What has changed.** The call-off of a job that is done or has failed [needs only its own shard](../calling-off-a-run.md). That of an unused id still needs the mark's, and now leaves the job unstopped until that is back.

**Why it is open.** These were judged by reading, and none was built.

| option | against |
|---|---|
| Name new marks so that they fall into the id's shard | The marks that 0.6.0 has stored stay where they are, for good if undated, and only their digests are kept. A call-off that skips them denies a payment. |
| Do that for jobs dated after the rules rose | No cluster file has the time of a rise, and a restore carries old marks into a new cluster. All four languages would need two names and that time. It is the option to try next. |
| Save the id as unclear while the mark's shard is silent | That stops the job at once, but an outage of a second would leave a job that never ran in doubt for good. |

**Workaround.** Give the id a tag, which its marks share.
