# The manual said that a call which ends in "already done" has written nothing

**Found by** an independent check of the promises.

**How it showed.** An `apply` with an id was saved, and its agent was killed before the reply. The wrapper tried again, and raised `already_exists`. The payment was made once, but by the manual that call had written nothing. Go's `Update` does the same with `ErrAlreadyCommitted`: its own comment said so, and the package's list of errors denied it.

**Cause.** The rule "only an unknown outcome may have written" is true of one try, and was stated of calls that make several.

| option | outcome |
|---|---|
| Return success if an earlier try had an unknown outcome | Wrong if another delivery did the job: two calls would both claim it. `update` would return a result that was never saved, and `apply` has no values to return. |
| Raise `unknown` | The caller repeats the job and gets `already_exists`. It learns the same, later. |
| Save a number for each call with its id | Exact, but every id grows, and a worker that is itself killed is in the same doubt. So a program that counts jobs must count ids anyway. |
| **Say what the answer means** | The job is done, by another delivery or by this call. |

**Fix.** The behaviour was right, and the sentence was wrong. It is mended in the pages on the client, the wrappers and the promises, and in the comments on `AgentError` and Go's errors. The Java example already said "in this delivery or an earlier one", and the commands exit 0.

**Tests.** No code changed. `test_an_apply_without_a_reply_is_repeated_only_with_an_id` and its like for `update` and in TypeScript hold the behaviour.
