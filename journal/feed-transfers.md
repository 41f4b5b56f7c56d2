# Transfers in the change feed, and cursors

**Problem.** A transfer across shards must be one event. Its home decides it, but only each pin's shard knows that pin's names and old values, and writes them a round later, or up to 2 s later if the worker dies.
A cursor must also fit an export and a restore, which count a transfer from its decision on.

## Where the event goes, and in what order

It goes at the decision, as in a cut. The reader looks ahead in the pins' shards for their writes, and passes over those when it comes to them.
A shard's batch is delivered only after the batches that it cites. The cites exist for backups, and they also order each record's writes: a decision cites its pins' grants, and a pin's write cites the decision.

The first plan was one order of all shards for every reader, so that a cursor could be a cut and a count. That needs a common clock or a fixed rota, and either makes a busy shard wait up to 125 ms for an idle one.
A cursor now names the shard whose batch it is inside (`N-S.CUT`), so readers may interleave shards as their pages come.

That place first stood behind the cut. But `CUT.12-1` without its last two characters was then a valid cursor in another shard, and its reader would have skipped that shard's next 12 steps without an error.
A narrow database column does just that. A checksum would have caught it, but not the loss of the whole suffix, since a bare cut must stay valid. With the place in front, every shortened cursor ends in half a digest or lacks a shard.

## Knowing which pin to wait for

| design | what is wrong with it |
|---|---|
| The home's decision gives the new values, and the pin's grant the names and old ones. No reader would ever wait. | The home's witness does not know those names, so it cannot filter the values by prefix. |
| Wait for each pin that a decision names, until the home forgets the decision. | A worker can name a pin that does not exist, and a home remembers a decision for five minutes. One bank's dead worker would also stall every other bank's reader. |
| **Each shard also tells when a pin is granted and when it ends. Wait only for pins that are held, and only if the commit may write under the prefix.** | A reader waits as long as a `Get` of those records would. |

A reader that starts at a cut sees pins' writes whose decisions lie before it. Passing over every write without a known decision would let an altered client hide writes from the feed.
So each page begins with the transfers that are open there, and a pin's write is passed over only if its decision is among them and has the same digest.
An altered client can still make its own commit come in parts, which are now marked. It could also make it come twice, until [cursors named such pins](bugs/feed-splits-or-repeats-commit.md). `TestARogueWorkerHidesNoWriteAndStopsNoReader` shuffles such a client's steps and falsifies its cites.

A false cite must not stall the reader. It stops waiting once a majority says that the log has no such batch, and it compares digests only when two batches wait for each other.

## What failed

The first ledger noted a decision's legs together with the home's own writes, so a transfer whose home wrote nothing came as separate commits. Every test written by hand passed, since their homes all wrote.
The simulator's random runs with a reader (`-first 1015625000`) failed 11 of 57 seeds, and pass 200 since.

A start kept a torn page at the end of its file. One restart later that file was no longer the last, and the torn page hid the good one that had replaced it. The test with power cuts found that, and a start now cuts the file.

A witness knows after a restart that it has a reader because it has pages. The first of them was not synced, and not even written if the reader came before the first batch. So a power cut of all witnesses could make them forget, and their next checkpoints then left a gap.
One simulated run in a few hundred found that. The first page is now synced at once.

## The agent

It gives pages in plain calls, and no stream. A stream in JSON needs framing that `curl` and the standard libraries lack, and a page can simply be asked for again.
A new reader dials every witness, so the agent keeps up to 16 between calls, each under the cursor that it has reached.
