# The book

**The problem.** The log has no results of `Apply` and no proofs, and an archive replays nothing. So one account's week took a replay of the week, and a payment found by its id showed no amount.

## The store

An earlier comparison wrote the main job's lines into five stores, on one core each, with no proofs. The need is 22,000 writes a second, and 73,000 in bursts.

| store | writes a second | bytes kept, and written, for a transfer | cold µs a line | new modules |
|---|---|---|---|---|
| **files in log order, with a table** | 2,040,000 | 350, 350 | 33 | 0 |
| Parquet, sorted each minute | 290,000 | 381, 381 | 5 | 7 |
| Pebble | 106,000, and still slowing | 384, 1,564 | 5 | 20 |
| bbolt | 33,000 | 906, 8,561 | | 1 |
| SQLite | 28,000 | 493, 18,671 | 5 | 6 |

The files won, since an order by account parts a line from the hashes that its batch shares. Their price is a random read for each line.

## Decisions

| question | choice | the other way |
|---|---|---|
| What is merged | Whole volumes, pages too, 24 at a time. A crash leaves a volume beside its parts, and the wider one counts. | Merging only the tables writes a third as much, but leaves 430,000 files a month, and listing those takes longer than a job may. |
| When | By count, up to three levels and 128 GB. | By the hour, a quiet cluster has 87,000 volumes in ten years. |
| Where commits come from | The change feed's recorder, which has old values and ties a transfer's shards together. The entries come from the batch's parts. | A second reading of the ledger's journal would have had to learn all that again. |
| How proofs share hashes | Each write has its whole path, and zstd finds the repeats within a page of 48 KB. | A format of shared trees would save the compression's time, and be a second way to hold a proof. |
| The old value | Stored. | The line before has it, but a job would then need that line, which can be months back or gone. |
| Without a book | The same writer replays the missing log into small volumes that have only what was asked for. One reader serves both, and a stopped command keeps those volumes. | Building a whole book for one question needs terabytes, and an archive that may be written. |
| A write's time across shards | That of its decision, joined when it is read. Each volume lists its open pins, so a reader knows when a later write may still be dated earlier. | The write's own batch is simpler, but a statement would then not end with the balance of the export at its end. |
| The file | JSON Lines, each with a proof that encodes the whole line. The checker writes the line again and wants the same bytes. | A binary file cannot be read by the customer. Parsed JSON can be read in two ways. |

## Wrong guesses

**That a write's own certificate would prove the period's end.** The first test on a real cluster left the end unproved, because a commit's batch is often certified only with the next one, and a later certificate is no lower bound.
Such a page now also has the last earlier batch that has its own.

**That a decision lies near its write.** Without a book, the search for a pin's decision stopped one span away. A test with a pin that was written two minutes late got a line with no id. It now goes back until it finds one.

**That a proof adds about 200 bytes.** See below.

I had also feared that some rule of an old release writes without an entry in a part. A trial booked the stored ledger logs of all releases, and found a proof for each of their 340,250 writes, also in 77 dropped parts.

## Measured

The archive had 180 s of the main job with ids, after loading 3 million records: 2 million transfers. All ran on four cores of a machine whose other cores were busy, and cold means that this machine's page cache was emptied.
For the look-ups that log was booked into 739 volumes, as many as a month has. A real volume is 13,000 times as large, and takes the same four reads.

| | measured | target |
|---|---|---|
| a job, cold | 0.05 s | 0.2 s |
| a statement of 4,049 lines, cold | 0.21 s | 1 s for the mean week's 4,400 |
| `verify` of 2,591 lines | 0.21 s, for 10 MB | 2 s for a week |
| writing the book | 106 s for 215 s of log, on 1.2 cores and 3 GB | to keep up |
| the book | 1,000 bytes a transfer, or 28 TB a month by computation | 550 |
| a statement of all 215 s without a book | 27 s | |
| `verify` of the archive with its book | 270 s | |

**The size is a miss.** 480 of those bytes are the benchmark's random values, old and new. The rest is about 36 of table, and 480 of entries, stamps and hashes that nothing can compress.
An entry names the one before it by its hash, and a path has a hash for each other item of its group, most of which are reads. Balances of a few digits would take about 530 bytes.

Leaving out the old value would save 240 bytes of the benchmark's, and a few of a real balance's. A job would then depend on lines that may be gone, so it stays.

Of the writer's time, 36% was the replay, 27% the compression and 27% finding entries and paths, all on one core. The last two now run beside the replay, and give the same bytes.
On four busy cores, a log of 11.4 million grants went from 74 to 40 s, and the replay's own thread from 70 to 26 s. That is 285,000 grants a second, so a burst of 400,000 still leaves the book behind until it is over.
[An hour of the main job](an-hour-of-books.md) has the figures for a large book.
