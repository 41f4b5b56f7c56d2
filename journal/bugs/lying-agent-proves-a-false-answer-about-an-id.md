# A lying agent proves "already paid" of a job that the log does not have

Found by an independent test of 0.6.0.

**How it showed.** An id had paid 25. A worker sent another payment under it, and its agent proved `ErrAlreadyCommitted` where the truth was `ErrIDReused`. The reverse worked too. Every item of the proof was certified.

**Cause.** The log answers "spent" or "reused" by comparing the id's memo with the request's. A post's tag is of kind 1, which has no memo, so the agent chose one, and the worker believed the echo.

**Fix.** An answer counts only if all that decides it is in the tag. So an ending comes from the id's granted value, from a look, or from an echo of kind 2. "Too old" and "too early" rest on the date, which every tag has.
An honest agent whose post is told of its id now looks at that id again, and shows the look. The rule is the same in Go, Python, TypeScript and Java, and holds under rules 5.

**Tests.** The vectors "…and a post that is answered…", in all four languages. `TestNoChoiceOfAnAgentProvesAFalseAnswerAboutAnID` lets an agent draw verb, claims, memo, post, turn and held tickets under the worker's nonce,
and show any of the certified items in any order. Without the fix it fails at its 14th seed of 1,600. It has one shard: hops, peeks and batches have only vectors. `TestAnHonestAgentProvesThatAPostHasLostItsID` gives an unknown outcome without the second look.

**Cost.** One more round for a post whose id was spent between its look and its turn. Behind an agent of 0.6.0, a new worker gets an unknown outcome in that race, and the true answer when it repeats the job.

**Not taken.** Putting the memo into a post's tag would need rules 6, and the post's share of the plan too, which the worker cannot work out before the other shards have answered.
