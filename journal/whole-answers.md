# When an answer about the past is whole

**The problem.** Five places judged whether a statement or a job was complete: two in the client, two in the commands and one in the keeper. Independent tests found a case that each left out, and each gave a wrong answer with status 0.

**The rule.** The reader only reports its reach: its gaps, the time up to which no write can follow, and whether it has read to the present. `Reach.Covers` alone says whether that answers the question.

| part | how |
|---|---|
| the present | A majority of each shard's witnesses names its last batch after the question. In the question's own shard they leave out the unsettled batches that have no entry of its name. The reach is current only if the reader itself has read that batch. So a file that is lost under a running keeper is noticed, and no clock counts. |
| transfers | An open pin needs every other shard's log, unbroken from the pin on. A decision up to that shard's last batch means that a write is missing. |
| a job | It is the statement of its id from the last use on. No job at all takes the log from the beginning of time. |
| unbooked log | One list, made from the disk, serves the keeper, rotation, the metric and `verify`. |

| option | why not |
|---|---|
| Compare a decision's time with the time of the question | That trusts the keeper's clock. It remains only for a running archive that is read without a profile, where there is nothing else. |
| Take the last batches once, after the 100 ms in which transfers arrive | A busy account nearly always has a pin whose decision is then before one shard's last batch, and whose write is after the other's. So the witnesses are asked twice: the first answer says what must be there, and the second how far to wait. |
| Wait only for the last batch that has done any work, as the feed does | A held lock makes every batch count, and a coordinator that dies under load leaves work unsettled. Every job would be refused [in such an outage](bugs/provider-outage-refuses-every-job.md). |
| Have each job wait for every shard | One shard that is down would add ten seconds to all jobs. A job waits for the others only if its answer needs them. |
| Let the client refuse a job that comes without `Current` | A keeper of 0.6.0 sends every job so, and an upgrade would break `Job`. The keeper refuses instead. |
| With `--archive`, replay the log after the book if its span has under 64 MiB | Under load on three cores, `job` then took 15 s and a statement 23 s. Waiting for a book that is being written takes about a second. |
| A new field for the gaps before a job's last use | That needs new rules. They are sent as one gap at the log's start, which means the same. |

**Left.** Without a book, `job` finds its log by the archive's tables of ids. A table that is lost looks like a file without ids, so only `verify` notices it.

The bugs: [a denied job](bugs/book-denies-an-acknowledged-job.md), [an earlier use](bugs/book-gives-an-ids-earlier-use.md), [a stale statement](bugs/stale-statement-exits-0.md), [a restore](bugs/statement-omits-writes-before-a-restore.md), [a gap](bugs/statement-loses-a-transfer-at-a-gap.md).
