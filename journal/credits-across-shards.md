# A fee account that several shards credit

**What was built is in [models/posts](../models/posts/rules.md). The design below was not.**

## The problem

Within a shard, 79,000 transfers a second can credit one fee account, since an `Apply` holds it for no time. Across shards an `Apply` is an acquire and a commit, so the account passes once in two rounds: about 400 a second. The target is 15,000.
With a shared lock in its place, which is wrong but costs the same, two shards did 23,000.

## The options

| option | why not, or why |
|---|---|
| A part of the account for each shard, as the manual advises | It works today, but every reader and every debit must know the parts. |
| No ticket: the home's commit sends the amount on afterwards | A `Get` just after the acknowledgement would miss it. And a credit that overflows, or meets a value that is no number, could no longer be refused. |
| **A third mode of lock, which credits share** | Chosen. Readers and debits wait for it as for any writer, so each promise about reads stands. |

## What the model showed

- **A credit must reserve its room.** Two that each fit can overflow together, after both have been acknowledged. So a record keeps the sum that is pledged.
- **One in doubt must wait, and not be refused.** Its floor may be met by a credit that has been acknowledged and has yet to land. Judged alone, it gets the verdict that it would get today.
- **The feed cannot give a credit's old and new value.** This takes only one fee account. Two transfers debit one account in turn, and their pins reach the fee account in the other order.
  No order of the two commits then has each record's writes in order, and today's reader would wait for ever. So a credit is given as its amount.
  Landing credits in the order of their tickets is no cure, by reasoning that the model does not check. A fee account in the lower shard is granted before the account that orders the two, and a dead worker would hold up all behind it.
- **A peek must not read past a credit.** Waiting only for the credits that it first saw would not do either, since it could then show a later one without an earlier one. On a busy fee account some credit is always held, so a peek that meets one should become a `Get`.

## What building it takes

| where | what |
|---|---|
| the API | A new step, `Credit(name, n)`. `Add` cannot become one by itself, since its `Result` has the new value and version. Within a shard it is an `Add`. |
| `lock` | The mode, and the oldest open ticket that is no credit. A grant's proof must show that no reader passed a credit, so the summary in each entry changes, and both verifiers with it. |
| `ledger` | The pledged sum, beside the record's queue. Only a pin or a home of an `Apply` may ask for the mode, so no `Grant` ever has it. A remembered leg, a cut and a restore carry an amount in place of a value. |
| the feed | An amount in place of a write's values, in Go, the command, the agent and the wrappers. A copy that is kept from the feed must learn to add. `history` and the books keep each record's own order, which does have values. |
| a worker's checks | A credit's end shows a value that the worker never saw. It must come with its predecessor, so that the worker can check the difference. |

That is a change of the signed entry and of the feed's contract, in four languages. It should land as one piece, with the simulator's checker taught the new mode first.

**What it will cost.** A reader of the fee account waits for the credits ahead of it, and those behind wait for the reader. So each `Get` or debit stops that account for about two rounds, and a hundred a second would bring back today's rate.
