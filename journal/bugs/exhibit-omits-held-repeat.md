# A job's report left out what was answered without a ticket (partly open)

Found by an independent test of the [fix for repeats behind a hold](repeat-behind-hold-pays-twice.md), which caused it. That fix stays, since it ended a double payment.

**How it showed.** A paid job is delivered twice more while its record is held. `audit --job` said "attempt 1 of 1", and nothing of the rest.

**Cause.** The ledger answers such an `Apply` at once and draws no ticket, and the search went by the entries on the id's record.
It likewise missed a busy `TryAcquire`, a request that was late or over a limit, and a repeat across shards that only a look answered.

**Fix.** `audit --job` lists each of those, with its answer, its time and when the worker had it. A reader's requests and nonsense are no attempts. An archive's tables now have the ids of looks too, except for log of rules 1, whose tables must still verify.
It says so if the saved file lacks any, and `verify` says what no exhibit has.

**What is left.** The saved file cannot prove them. A certified outcome has only a session and a number. What ties those to the id is the frame's operations, which are signed as one string with their values.

| option | why not |
|---|---|
| Save the outcome on the maker's word. | It could pass off any job's answer as this one's, in a file that `verify` calls valid. |
| Draw the id's ticket alone. | Clients expect an entry for each record of a request, or none. The id may be held too, so the repeat would wait again. |
| Put the id into the outcome. | Released clients could not parse their parts. |
| Enclose the signed frame. | It can hold other jobs' values, which an exhibit must not show. |

New rules could put the id into the outcome, since clients now upgrade with the nodes. That changes the ledger, every client's parser, the exhibit and both verifiers, and was not tried. It would prove nothing in released logs.

**Tests.** `TestARepeatBehindAHoldIsListedWithItsJob` in `e2e` takes the place of the finder's script, which passed unchanged. `TestAJobThatNeverDrewATicketIsFound`, `TestAnArchiveFindsARepeatThatOnlyLooked` and `TestAJobsSearchListsWhatWasAnsweredWithoutATicket` are in `audit`. The last check of the latter is expected to fail.

**Cost.** `audit --job` and `verify` number the attempts differently if the file lacks some. An archive grows by 16 bytes for each look.
