# An `Update` and an `Apply` with one id passed as each other's repeat

**Found by** reading what [an earlier fix](put-once-drops-another-value.md) had left.

**How it showed.** After an `Update` with the id X on a record, an `Apply` with X on that record gave `ErrAlreadyCommitted` and wrote nothing, so its caller took it for done. The same held the other way round, through the agent and the wrappers, and between a job under held locks and `put`, `delete`, `add` or `run`. So it did between two jobs that held the same records in different modes.
A job was also told of the other's refusal or failure as if that were its own.

**Cause.** A job under held locks does not know its changes beforehand. Its memo had zeros for their digest, and zeros fit any.

**Fix.** Such a job now has a digest too, of the word `held` and the mode of each record. Every client and rule compares digests already, so this needs no new rules, and holds across shards, where an `Apply` asks and saves with its own memo.

**Ids that releases have saved** keep their zeros, and undated ones do so for good. They must go on fitting `Update`, `Acquire` and the commands, since up to 0.4.0 `put`, `delete` and `run` saved zeros as well. But no `Apply` ever did.

| option | outcome |
|---|---|
| Let zeros fit everything | An `Apply` is still told that it is done by any older `Update`. |
| Let zeros fit only the new digest | A `put --once` or `run --once` that 0.4.0 had done is told that its id is another job's. And the digest could not have the modes. |
| Have the client ask again with a held memo whenever an `Apply` is a repeat | A second round for every repeat, and it cannot tell those zeros from format 1's. |
| **An `Apply` says what it is** | Across shards it asks with a look, like `put`, and with the same digest. So its look's memo starts with 255, which no older rule reads. Rules 5 answer reused. |

Under rules 4 the shard still answers spent for such an old id, if it answers before the client has the id's value. The job is stopped either way.

**Not told apart.** `Update`, `Acquire` and `TryAcquire` on the same locks are one job, as are a wrapper's `update` and Go's, so workers in several languages can share a queue. Two functions under the same id and locks cannot be told apart by any product: a repeat may rightly compute other values, and must be answered before it runs.
The date is left out too. A worker that wrongly dates each delivery by its own clock would be told to take a new id.

**Cost.** This reverses the earlier decision, whose reason still holds. A program that is rewritten from `Update` to `Apply` gets `ErrIDReused` for jobs that the old code has done, and would pay twice if it gave them new ids unasked. The manual says to ask `CallOff` first. That error is loud and writes nothing, while the wrong answer lost a payment silently. A call with an id under held locks takes one more hash.

**Tests.** `TestAnIDIsDoneOnlyForItsOwnKindOfJob`, `TestAnIDThatAnEarlierReleaseSavedUnderHeldLocksIsDoneOnlyForSuchAJob`, `TestAMemoWithoutChangesFitsAnApplyOnlyBeforeRules5`, and the agent's `testOutcomes`.
Older tests that saved an id by one kind of call and repeated it by the other now repeat it by its own kind, or expect `ErrIDReused`. `TestARepeatBehindAHoldIsToldThatItsJobIsPaid` has both kinds, each against both.

**One pair had to stay.** `run` is itself a job under held locks, and an independent reproduction repeats a wrapper's job with it. That got status 125. So a `run` that is told its id is another job's asks again as a worker with the same lock would, and goes by that answer. A worker that repeats a `run` still gets `ErrIDReused`.
