# A fee account that several shards credit

Transfers in two shards that all credited one fee account ran at 330 a second. They now run at 43,000 to 54,000 with the same 2,000 workers, **if the account is in the last shard**. The target was 15,000.
In any other shard it gets the old rate. We had it fast there too, and gave that up because [it cost a promise](#the-order-of-the-locks). The rules are in [models/posts](../models/posts/rules.md).

## The problem

Within a shard an `Apply` holds its records for no time, so thousands pass over one in a round. Across shards no shard can tell alone whether the conditions hold.
So it was an acquire and a commit, and the fee account passed once in two rounds.

## The options

| option | why not, or why |
|---|---|
| A part of the account for each shard | Every reader and every debit must know the parts. |
| No ticket: the home's commit sends the amount on afterwards | A `Get` just after the acknowledgement would miss it. A credit that overflows could no longer be refused. |
| A third mode of lock, which credits share | It was modelled and not built. See below. |
| **The highest shard decides, and takes its locks last** | Chosen. |

### The lock that credits share

Credits commute, so they could hold a record together while readers and debits wait. Its model (`models/credits`, at 3a1a9645) held in 49.6 million states, but showed a high price:

- Each credit must reserve its room, since two that each fit can overflow together.
- It cannot be told its result, so `Add` could not become one. Programs would need a new step.
- The feed could give only its amount. Two transfers can debit one account in one order and reach the fee account in the other, and then no order of the two has each record's values in order.
- The signed entry needs a further field, or no proof shows that a reader has not passed a credit. So both verifiers change, and the workers' checks in four languages.
- Each read or debit stops the account for two rounds.

It has one advantage: a job could credit busy accounts in several shards at once.

### What was built

The old design took for granted that the lowest shard decides. But one shard of a transfer need hold no lock at all, if it is asked last and decides in the same step.

1. The client **opens** the home in the job's highest shard, which has the busy record. That request has no ticket, and is there for the pins to name.
2. In the same round it pins the other shards' records, and works out their writes.
3. It sends the home a **post**, which is an ordinary `Apply` with those writes attached. If the home's conditions hold, the same step decides the transfer.

That takes two rounds as before. The entries, the feed, the API and the workers' checks are untouched, and debits gain as much as credits.
To a worker behind an agent a post looks like that shard's acquire and commit.

We first meant to leave the open out, and have the pins name a number that the post would use later. But a peek asks whether a pin's home is still open, an orphan bars an open request, and a freeze waits for open requests.
All three work unchanged on a request without tickets, and each would have needed a new rule otherwise.

A home may now be a higher shard than its pins. Nine places had assumed the opposite without a need: the restating of orphans, the pool for remembered commits and its queue, the checkpoint, `List`, two parts of `history` and two of the book.
Only a reservation of room still needs a lower home, so a job with long values locks as before.

## The order of the locks

Requests cannot deadlock because each waits only while it holds nothing in a higher shard. And a request that waits keeps its place. A post to the highest shard keeps both rules as they stand.

### A home in any shard, which we built and removed

At first the home was the busy record's shard, whichever that was. That breaks the order: a reader can hold the fee account and wait for a pin in a higher shard, whose post waits for the reader.

| idea | why not, or why |
|---|---|
| A post never waits, and a busy one falls back on the old way. | The first fallback holds the account for two rounds, which makes every other post fall back too. |
| A post that has waited for some time is withdrawn. | Each real deadlock then stops the account for that time, and a long honest wait costs every post its place. |
| A post keeps its ticket and gives back only its pins. | At its turn it holds the account while it takes them again. |
| **The pins above the home are lent. A job that waits while one is wanted gives way, and starts again.** | Built. It needs no timer, and only jobs that somebody waits for lose their place. After two such losses a job locks in order, so none starves. |

**The first version of that rule was wrong,** though it was safe. Any waiter made a pin wanted. Two transfers of one payer then gave way to each other in turn, until both locked in order and held the fee account.
That made more posts wait, and so kept itself going. Runs fell into this state by chance or after any hold, and stayed at 10,000 to 19,000 a second with a median of 110 to 190 ms.

In the second version a lent pin did not make another with the same home wanted, since it holds nothing that their posts could wait for. The model showed what that needs besides.
A pin that is wanted must make those ahead of it so, and a job must also give way if it waits for a later pin.

That was fast, and we wrote its price into the promises as an exception: such a job could lose its place twice. That was the wrong trade for a service whose point is the order of its receipts.
The code is at 7340b564. Removing it took out a verb, a state of every pin, and four of the model's nine safeguards.

### Why no patch keeps both

Say a job waits for its payer in shard 1, and has yet to ask for the fee account in shard 0. A later `Acquire` takes the account, and queues behind the job for the payer.
Each is now ahead of the other in one queue, so one of them must lose its place. The job can avoid that only by having its place at the account *before* it waits for the payer.

| idea | why not |
|---|---|
| Only try the higher pins, and lock in order if one is busy or the post has to wait. | It keeps the promise, but it is the first idea above: one fallback makes all the others fall back. |
| The open takes a place that posts share, and other requests wait for it. | Their tickets would be drawn before the posts', which then pass them, and that is what convicts a leader. Or they wait without a ticket, and so without a receipt. |
| The job draws its real ticket at the account, tries the higher pins, and attaches its post to the ticket while that waits. | This is the one that could work. But behind a real holder every job must give its pins back, and all must take them again together or the queue drains at the old rate. That needs two new operations and a new signal, and was not built. |
| The owner chooses the order of the shards. | Clients with the old order and the new one could deadlock during the change. |
| **Only the highest shard can be a post's home, and a tag puts the account there.** | Chosen. |

A shard is the hash of a tag modulo the number of shards. So we searched for a tag whose hash is one less than a multiple of every number up to 22. `{last-8452112}` is the first, and needs no change to any format.
A program gains unchanged only if its account happens to be in the last shard.

### Five more ways to lose a place

Giving way was the only one that we had admitted. Reading every path on which a post starts again found these. Each now has a test, and all but the last a mutant.

| when | it used to | it now |
|---|---|---|
| An outage outlasts the lease while the post waits. | be withdrawn, as a holder would be | stays. Nobody relies on its lease, since the rules judge the pins when it runs. |
| The home is slow to answer the open. | give back the first pin, as if that were a try | keeps it. And a client makes no silent shard a home. |
| A pinned record holds no number, or its shard was full. | start again in order | posts with a stop, since a condition at home may come first. A reservation of one byte asks whether the shard has reopened. |
| The home has no room to remember the commit at its turn. | be refused, and queue again | has taken that room when it joined the queue. |
| It is refused behind an agent, and has an id. | run again under held locks, when it might even succeed | saves the refusal at once. |

The last needed a change to the workers' checks. They believed a job that leaves a record unwritten only if all its locks were held at one moment, which a post cannot show.
That matters when a job is done, since its values must go together. But a refusal rests on one record, whose grant is certified for this very call. At that grant the job would have been refused, whatever the others held.
The workers already believed a refusal without an id on just that evidence. They still demand every ticket's end, so the id is shown to be saved and nothing else.

Whatever a post could not finish is now known from the steps alone, and such a job locks in order from its start.

### A race

The race detector found one fault that the simulator could not: a pin read its home's last batch without the request's lock. That was safe while a home always ended before its pins were told, which an open need not.

## Which record is busy

One with the last shard's tag is. Others do not say so, and each client counts the names in its own `Apply` calls across shards, in 1,024 places that halve every 1,024 jobs.
A record is busy once two of those calls name it at once, or one has waited in its shard. A job posts if the busy record that it names most is in its highest shard.

- **Waiting alone is too late a sign.** 25,000 workers would all be in the queue before the first had heard, and that queue takes over a minute. Two calls at once show it before either is sent.
- **A busy record in a lower shard is better held as a home than as a pin,** which lasts a round longer. So the one in the highest shard must be named twice as often, or the job locks as before.
- A waiter could give up its place to become a post, which would help a crowd's first calls. We kept the promise of the place.

## Measured

### Now

These are transfers a second on 32 cores, with five witnesses, two shards and 2,000 workers, in three runs of each build in turn. The first two rows are `lockledger bench`, flat out for 4 and 3 s, and the others `BenchmarkFeeAccount` for 2 s.
The host took 2.9, 3.3 and 1.1 cores in the earlier build's runs, and 2.5, 1.8 and 0.4 in the present one's. **So only the very last run was quiet,** and small differences mean nothing. In that run the floor's p99 at 120,000 was 8.5 ms.

| case | a home in any shard (7340b564) | now |
|---|---|---|
| `apply-fee` with a million records, now with the tag | 38,000, 44,100, 47,500 | 45,000, 42,500, 54,400 |
| the first 3 s of 1,000 clients with one worker each | 157, 142, 175 | 6,800, 7,300, 8,500 |
| an account in the last shard, without the tag | 33,700, 32,200, 44,700 | 38,500, 45,600, 48,200 |
| **an account in the lower shard** | 40,600, 28,500, 39,800 | **171, 179, 188** |
| through one agent, with 1% refused | 6,300, 5,200, 7,700 | 16,200, 18,300, 18,900 |
| two accounts in every job, both with the tag | | 32,600, 41,300, 46,500 |

The fourth row is the price of the promise. The second gains because the tag needs no learning, and the fifth because a refusal no longer holds the account.

### With a home in any shard

These are from 32 cores, with five witnesses and two shards unless said otherwise. The host took at most a quarter of a core, except where marked. "Before" is the same build with posts switched off, run in turn with it.

`lockledger bench --shards 2`, transfers a second in three runs, with the first rule for giving way:

| workload | before | with posts |
|---|---|---|
| `apply-fee` with 2,000 workers and a million records | 324, 329, 348 | 57,100, 57,400, 58,600 |
| `apply-fee` as it stands, flat out | | 104,000, 118,000, 118,000 |
| the same at 15,000 a second | | all served, with a p99 of 195 to 256 ms from a cold start |
| `apply-heavy-skew` with 1,000 workers, which has no fee account | 1,713, 1,722, 1,728 | 2,610, 2,810, and 2,164 while the host took a core |
| `apply-fee` with 1,000 clients of one worker each (one run) | | 237 for the first 5 s, while each learnt, and 8,700 in the next 3 |

Flat out the p99 is 2.4 s. We take that to be the busiest payers, each of whom still passes once in two or three rounds, but did not trace it.

With the second rule the first row gave 57,400 and 58,500, and 54,000 while the host took 1.5 cores. The other rows were not run again.

`BenchmarkFeeAccount` has 2,000 workers, and gives each transfer a `Once` id. These are single runs of 3 s, in transfers a second, with the median and p99 in ms. A star says that the host took a core.

| case | the first rule for giving way | the second |
|---|---|---|
| one shard | 115,000 (17, 33) | |
| the account in the higher shard, so nothing is lent | 57,000 (35, 56) | |
| in the lower shard, as in all below | 35,400 (40, 188) | 54,100 (37, 63) \* |
| beside 1,000 `Get`s of it a second | 58,600 (35, 54) | 54,700 (37, 57) \* |
| beside 1,000 debits across shards a second | 13,900 (142, 202) | 51,800 (39, 65) \* |
| beside 10 `Get`s a second of it and 1,000 accounts | 13,300 (158, 198) | 38,700 (51, 100) \* |
| beside 50 `Acquire`s of it a second | 10,000 (195, 270) | 47,000 (43, 68) |
| 5% of the transfers refused | 19,000 (107, 162) | 56,000 (35, 64) |
| through one agent | 23,300 (86, 152) | 23,600 (87, 141) |
| through one agent, and 1% refused | 5,100 (370, 540) | 8,400 (232, 331) |
| one of eight clients closed half-way | 29,300 (39, 216) | 55,700 (33, 56) |
| a coordinator killed half-way | 16,100 (116, 169), and a gap of 74 ms | 61,100 (33, 63), and a gap of 34 ms |
| four shards | 24,000 (55, 224) | 41,700 (47, 75) |
| eight shards | 33,300 (61, 116) | 30,900 (62, 100) |
| a second fee account in the other shard | 200 (6,500, 9,200) | |

One shard is the limit, since every job passes through the account's. The calls beside the transfers had a p99 of 150 to 205 ms, which includes the cold start.
A worker that is killed was not timed. The simulator kills one at every moment of a post.

`BenchmarkPostsAfterAHold`, which went with those rules, showed the first rule's slow state in simulated time, with 400 workers among 20,000 payers:

| rule | transfers a second before one hold of 100 ms | from 0.5 to 1.5 s after it | jobs that gave way |
|---|---|---|---|
| any waiter makes a pin wanted | 59,500 | 5,400 | 395 |
| not one with the same home | 59,400 | 58,300 | 0 |

### The replay of any transfer across shards

A profile of eight shards on separate machines had a tenth of the jobs take 40% of the replay. Much of it was the change feed's notes. Each leg's name was hashed twice on each side, on the heap, and a commit was decoded again only to be forgotten.
`BenchmarkAcross` gives the nanoseconds for one record's share of a transfer, in three runs:

| | within a shard | at the home | at a pin |
|---|---|---|---|
| before | 1,620 to 1,810 | 5,940 to 6,850 | 4,380 to 5,530 |
| after | 1,430 to 1,970 | 4,300 to 5,220 | 3,400 to 3,930 |

What is left has no large part: the feed's open legs and their list at the head of each page, two hashes for each leg, and the general steps in place of express ones.

## What stands in the way

- **A busy record below a job's highest shard** gets the old rate, and so do two in different shards. The manual says to give them all the last shard's tag. The third idea under [why no patch keeps both](#why-no-patch-keeps-both) would help one of them.
- **Without the tag, a client's first call** holds the account for two rounds, so a crowd of N new clients needs N / 330 seconds.
- **A post that waits when its home fails** keeps its lower records until that is back, as a commit does. It may have run.
