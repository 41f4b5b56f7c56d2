# A lying agent runs a batch out of order, and proves each job's turn

Found by an independent test of 0.6.0.

**How it showed.** A batch paid 5 from a to b, and then 5 from b to c. The agent moved the line on with the repeat of an old job, ran the second payment, and then the first. The second was refused for good, and `Batch` returned nil.

**Cause.** A tag has the job's turn, but nothing ties that to the job before it, and each proof was checked alone.

**Fix.** A worker checks each job that has run against the one before it. That one must be of the same session, have a lower operation number, and have ended at once.
The ledger runs a session's operations in the order of their numbers, so this follows from certified items alone, and works under rules 5. A job that fails it gets an unknown outcome, the batch stops, and the agent is reported.

**Tests.** The vectors "a job…" with a `before`, in all four languages, and `TestAWorkerReportsAnAgentThatRunsABatchOutOfOrder`.

**Cost.** A job's outcome waits for that of the job before it, which the batch did anyway.

**What no check can do.** The agent has every job of a line before the first has run, and its key may write. It can run the second job under no nonce, and then prove that its id had an ending already.
That is also what an honest agent shows for a job that another batch has run. Only sending one job a round would keep the second from it, and it could still make up the same write. The manual lists this with the agent's other writes of its own.

**Not taken.** A digest of the earlier job in each turn, which the ledger would compare. It needs rules 6 and a new format in five languages, prevents only the same form, and leaves the agent's own write as it is.
