# The client stops guessing about `Once` ids

**The problem.** The client used to decide for itself whether an unknown id might have been forgotten. It kept a watch on each id by its own clock, looked at the id every 10 s,
cited old batches from a list of twelve, asked a second question that was hidden in a memo, and gave an `Apply` 5 s in which to cite a batch. Each part mended a case that the last had missed.
None helped a payment that was delivered again after a weekend, and a call on a busy shard could still be refused for nothing.

**The rule now.** A request says how old each id can be, and the shard decides when it draws the ticket. A dated id sends its date. An undated one sends one value:
a certified batch, and how long before it a spending still matters. That value stays right however long the frame is delayed, so the client needs no deadline for it. `core/session/ids.go` has all of it.

| what the client does for an undated id | why |
|---|---|
| It ties the value to the newest batch when the call reaches the session, and keeps it for later attempts. | An outage does not age the log, so that batch still passes after one. |
| It asks once more after a refusal, with the refusal's batch, and again if that request was long on its way. | The shard knows the age of a batch only for 54 s, and an idle client's newest is older. |
| It moves the value forward when a look or a grant shows the id free. | A call may wait for hours and then lose its place. Only a later spending matters by then. |
| It looks again after half of the time for which ids are kept. | The id's shard may come after one in which the call waits. This is the only timer left, and dated ids do not need it. |

The first version kept only the batch at which an id was seen free, on the wrong guess that a shard can date any batch. A call that then waited a minute in another shard got a false `ErrLapsed`.
So the client keeps its own time of the sighting, and ties that to the newest batch.

A grant of a spent id now ends its request at once, in the session. That replaced the looks that a waiting `Apply` sent, and a repeat across shards no longer locks its later shards.

## An id with no record

Saving an id alone meant both "this job must never run" and "I have done this elsewhere". See [the bug](bugs/called-off-job-says-done.md).

| option | what would go wrong |
|---|---|
| It keeps meaning a call-off. | A program that marks its mail as sent is told that the mail was called off. |
| It means done. | A program that calls a payment off has the payment acknowledged as paid. |
| **It is refused, and each meaning has a call.** | Both programs fail at their first such call, with an error that names `CallOff` and `MarkDone`. |

The third won, since it is the only one that misleads nobody. `Update` refuses before it runs its function. `Acquire` cannot, because an id alone also just asks, so there the refusal comes at `Commit`
and leaves the grant held. A call-off of a job that a condition has refused succeeds: the caller wants to know that no money will move. One of a failed job does not, since that may have acted elsewhere.

## The 54 seconds of an `Apply` stay

No id's safety rests on that limit any more, and dropping it would have deleted the session's withdrawal timer. It stays because programs without a deadline rely on it to get out from behind a stuck holder,
and they would have begun to hang without a word. What it cannot do in an outage is [a limit of any system](bugs/sent-apply-runs-after-outage.md).

## Wrong answers of the same kinds as the wrappers'

A search of the Go client for the mistakes that the wrappers had made found these. Each has a test that failed first.

| kind | what happened | fix |
|---|---|---|
| the caller's error taken for the library's | `Update`'s function returned another call's `ErrAlreadyCommitted`, and the job that had written nothing looked paid. | Such an error matches all that it did, except those outcomes. A bare sentinel that the function returns on purpose still matches. |
| the caller's panic | An observer that panicked left its locks held for the life of the process. | A new grant goes back, and a hold is reported after its end. |
| nothing sent, but reported as unknown | A commit that an outage had kept in the client gave `ErrUnknownOutcome`, and was sent after its caller had gone. | It is taken back, and leaves as a release. |
| unknown, though the cluster could say | `add --timeout` behind a holder exited with 74. | A command withdraws the job and waits for the answer, for as long as it would wait to close. |

A Go `Apply` still gives `ErrUnknownOutcome` when its context ends in the queue, since waiting for that answer would take it past its deadline.
No condition was lost by being zero or empty: `IfVersion(0)` and `AtLeast(0)` have flags of their own. A zero date is refused for the same reason, and is not read as no date.
