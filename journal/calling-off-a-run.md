# A call-off bars the first mark before it saves the id

## The problem

Three releases in a row had a call-off deny a job that [`run --once`](run-marks.md) had started. Each fix told one more reader about the marks, and the next test found a reader that had not been told.

## The rule

The id's memo is the whole answer. "Called off" is saved only when no run has started, and none can.

1. Try the id. If its job has ended, give that ending.
2. Call off `ID#run-1`. A run must save that mark before it starts, and an id is written once, so just one of the two succeeds.
3. If that succeeded, save the id as called off. If the mark is used or may be forgotten, save it as unclear, which every reader since rules 4 takes for "will not run, and may have been done".

An id that was stopped earlier, as by 0.6.0, has its first mark read afterwards. A worker behind an agent always does that, with proofs, so the agent's word counts for nothing.

## Options

| option | outcome |
|---|---|
| "Started" as a state of the id | It needs new rules, a second write to an id and new checks in four languages. The marks of 0.6.0 could not be converted, since only their digests are kept. |
| Hold the id, read the marks, and commit the memo | Only an `Apply` is told that an undated id may be forgotten, and only its proof is accepted for a call-off. |
| Steps 2 and 3 alone | The first trial. The call-off of a finished job then spent an id, and needed a second shard that was neither down nor frozen. Step 1 ends both. |
| An agent proves a refusal in step 1 by sending the call-off anyway, with the unclear memo | Built, taken out, and put back. A thaw between the two leaves a job that never ran unclear for good, so the worker now tries the id itself first. But a worker of 0.6.0 does not, and [heard "unknown"](bugs/old-workers-call-off-is-unknown-behind-new-agent.md) for every refusal. |
| Ask whether the mark's name was used by a run or by a namesake | 0.6.0 did. An agent could prove a false "reused" and so hide a run. Any use now counts as a start. |

## Cost

- A call-off of an unused id takes four rounds where it took three, and two ids where it took one. Behind an agent it takes three more. Without a date both are kept for good.
- While the mark's shard is down, frozen or full, the job is not stopped, and the caller is told to call again or why it cannot. 0.6.0 stopped it, and could not say whether it had run.
- A call-off that gives up between steps 2 and 3 has already stopped `run`, which exits with 67.

No format changes, and it works under rules 5.
