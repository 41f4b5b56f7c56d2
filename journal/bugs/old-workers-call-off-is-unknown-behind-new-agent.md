# Behind a new agent, a worker of 0.6.0 lost answers of its call-off

**Found by** an independent test. [The new call-off](../calling-off-a-run.md) caused it.

**How it showed.** The worker got `unknown` for `frozen` and `too-early`, and `too-old` for `may-have-run`.

**Cause.** The agent's try of the id was refused before the worker's request was sent, so there was no proof. Only new workers try the id themselves.

**Fix.** If the try meets a freeze, a full shard or a date too far ahead, an agent that owes a proof sends the call-off anyway, with the unclear memo.

**Test.** `TestAnAgentProvesARefusalToAWorkerThatHasNotTriedTheID`.

**Cost.** If the refusal ends between the two requests, a job that never ran is saved as unclear. It is stopped, and its call-off gives `too-old`.

**Still open.** A job that a run has started gives that worker `too-old`. Both answers mean that it is stopped and may have been done. The worker accepts `may-have-run` only beside a proof that the id is called off or refused, and to save it so is the false statement that the new call-off ended. With the proof withheld, it reports `unknown`. Both come from reading its code. The cure is to upgrade the worker.

A second look went through each thing that the agent could save or say, and built none, since each trades this true answer for a worse one.

| the agent could | then |
|---|---|
| save the id as called off, for old callers only | a repeat of the job, or the book, tells any client of 0.6.0 that a job which may have paid never ran |
| leave the id unused | `run --again` still starts a job that its caller has called off, and the worker has no proof |
| save the id as failed | the worker reports that the job has run and failed, which nobody knows |

The case ends with the upgrade, since the rise of the rules shuts such a worker out.
