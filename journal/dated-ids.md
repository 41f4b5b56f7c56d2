# Dated `Once` ids

**The problem.** A shard forgets an id after its retention, and a forgotten id looked like a new one. So a payment that was delivered again after a weekend was paid again,
and so was one whose id [racing clocks](bugs/racing-clocks-shorten-retention.md) had let go early. With bounded memory and no right clock, any system must some day take an old bare id for a new one.
The id has to say how old it is.

**The rule.** An id may carry the time at which its job was issued. The shard keeps the latest date among the ids that it has forgotten, which is its horizon, and refuses an unknown id that is dated no later.
[safety.md](../docs/safety.md#a-dated-job-is-never-paid-twice) has the argument, which uses no clock. [client-ids.md](client-ids.md) has the client's side.

The first design dated every id, and broke every `Once` call. That lost, because a caller with no date of its own would pass the present time, and gain nothing for the break.
The options below were judged by reasoning and arithmetic, and only the winners were built.

## Where the date is kept

| option | cost | outcome |
|---|---|---|
| The latest date of each mark, which covers 1/1024 of the retention | nothing for each id | One date far ahead keeps its whole mark, and that takes in a further mark's ids in each retention. |
| In four bytes of the id's route | nothing | Old checkpoints have other bits there, and it hides one field in another. |
| **A page of dates beside each page of ids that has any** | 4 bytes for a dated id, beside 48 | Exact. Undated ids cost what they did. |

Dates are whole seconds, rounded up, which errs towards a refusal. Between the request and its commit the date is kept with the ticket, in padding that was free.
It could have travelled in the commit, as part of the id's value. But a pin cannot refuse what its home has decided, so the date that was stored need not have been the one that was checked.

## Wrong clocks must not refuse every job

Safety was the easy half. Each of these would have turned one wrong clock into a long outage.

| what goes wrong | rule |
|---|---|
| A client is a year ahead. Forgetting its id would refuse every job for a year. | A date over a minute ahead is refused. Ids are kept for a minute beyond the retention, so one that passes hardly shortens what others get. |
| One witness is an hour behind, so the log's time is, and every true date looks ahead. | A date is compared with the latest signer of the last certificate. |
| One witness is ahead, and lets a wrong date in. | An id is forgotten only once its date has come by a majority's clocks. Until then it is added again, alone, after each retention. Holding back the ids behind it would have filled the shard. |
| The first batch after an outage has the time from before it. | The client sees the certificate of that refusal, and asks again. |

One case is left. If a majority of the witnesses are far ahead for longer than the retention while jobs run, the horizon gets ahead too, and dated jobs are refused until that time comes.
For ids that were dated by such clocks, lowering it would pay them twice. Undated ids still work meanwhile.

## One id with and without a date

A program that starts to date its jobs can get a job again that it paid without a date. So forgetting an undated id raises the horizon too, to a minute after it was spent, and a log of
earlier rules starts with a horizon of one retention ago. This part does rest on clocks. The time of spending is the earlier of two bounds, the mark's time and the present less the age since,
so that a jump at either end refuses nobody. My first version used the bound without the minute. A test of a restore then paid a job again, since the last ids of a backup are later than its last certificate.

While an id is kept, its date is ignored: any repeat is a repeat. A job that comes with a later date after it has been forgotten is paid again, and nothing can tell.

## Undated ids

Their promise is that a repeat which begins within the retention is not paid twice, however long it waits. The shard must either still know of the id, or refuse.

| option | why it lost or won |
|---|---|
| Date each call by the time of day at which it began. | It rests on clocks being set right, where the old rule needed only their rates. One jump ahead would refuse every undated call until that time came. |
| Keep ids for two retentions, and refuse a call that takes more than one. | It is the simplest, but doubles the memory of every existing user. |
| Refuse a late call if any id at all has lapsed since it began. | A quiet shard would refuse calls that it served before. |
| **The request names a certified batch and a time before it, and the shard asks its traces.** | One comparison, in the log's own age. A frame may be delayed for any time, and an outage does not age the log. |

A trace is 8 bytes of a lapsed id. Rules 2 kept 16,384, which 500 ids a second overrun in 33 s. Rules 3 keep those, and besides all that lapsed in the last 10 minutes, up to 4 million.
At the default retention that adds 3% to the ids' memory. I first meant to leave the traces alone and call the rest a limit. But a pause of the agent for one minute was enough to refuse new jobs, and that is no rare event.
An undated call that is cut off from a busy shard for over about 10 minutes is still refused. Any bound has such an edge.

A trace's second was first unsigned, as under rules 2. But a restored id was spent before its new log began, so it was dated at second 1 and looked freshly spent for a whole retention.
With 4.6 million restored ids the rows overflowed, and 280 of 711 brand-new undated jobs were refused. Rules 2 had hidden that, since only late calls asked the traces. The second is now signed.

## Too old must be final

The first rule refused any unknown id that was dated no later than the horizon. A tester let the horizon pass a job that still held its id. Its repeat and its call-off were told too old, and then it committed.
The ledger paid it once, but the manual tells a user to look in the books after that error, and the books said unpaid. We had proved that no id is spent twice, and had not asked what the refusal promises.

| option | verdict |
|---|---|
| Check the horizon again at the commit. | It fails a job that has already acted outside. |
| Hold the horizon below every open ticket's date. | One long job would keep all later ids in memory. |
| Search the id's queue for the same date. | A worker could make each request walk a long queue. |
| **Say too old only if the id has no ticket.** A request queues if the oldest ticket has its date, and otherwise comes again. | One comparison, on a path that is taken only by a job that would have been refused. |

The same test showed that a call-off gave up after the 54 s of an `Apply`. It is safe at any time, so it now has no window.

## Endings

The memo's first byte now says done, refused, called off, failed, or marked as done with no record. An id that earlier rules saved alone could mean a call-off or a success, so it answers every job as another's id.
An exhibit had only the memo's hash, and so showed a call-off just like a payment. It now carries the memo, and under rules 3 is invalid without it.

An answer without a ticket still does not name its id, so an exhibit cannot prove it. That needs a new kind of item in parts, and was left.

## Tests

A seeded test of the ledger delivers jobs again and again under racing, stopped and stepped clocks, with undo, checkpoints and restores. A scenario of the simulator does the same across two shards with real sessions,
call-offs and failures. Thirteen single faults were put into the rules, such as a checkpoint without its dates, and the ledger's tests caught each.
