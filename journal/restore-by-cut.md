# A restore takes a cut, and only looks a time up

## The problem

`restore --until` worked out which clocks had been right. It paired leaps with falls, told outages from steps by the digits of a timestamp, and read the log
before the backup for old jumps. This journal has 29 of its bugs. Five wrong answers and one needless refusal were still open, and each had been patched before.

A design review gave the reason. If a majority's clocks are wrong by d, the log equals one in which they were right and everything happened d later.
So no function from true time to a cut exists, and 900 lines tried to compute one.

## What it does now

- A **cut** is one batch and 8 bytes of its digest for each shard. The digest only tells clusters and histories apart, since certificates already prove the log.
  The text has no dot, so that a cursor can add a position.
- **`history` prints the cut before each write.** With several shards it merges their logs into one order: each batch after all that it truly cites, and otherwise by time.
  Every start of that order is whole, so clocks only choose among good cuts. A transfer's writes get the cut before its decision.
- **`restore` checks the cut itself,** by the ledgers' cites, and never moves it. It used to go on and print `LATER WRITES`.
- **`--until` keeps the batches that are wholly before the time,** or refuses and lists the cuts on each side, from the same merge.

## Options for the times

The test is `TestNoWeatherGivesABatchAWrongDate`, with 500 seeds under rules 2 and 302,314 batches. A minority's clocks jump, and any witness may be far, paused, down or unheard.
That is far harsher than any real cluster. Doubt is a range of over a second.

| rule | wrong dates | in doubt |
|---|---|---|
| The log's own time. The review tried it: one slow signer made a restore keep 100 writes of 60, and after a mended jump it kept 20 of 80. | | |
| The judge of clocks, as released | 0, but two other seeds were known to fail | 0.6% |
| The middle time, with no memory at all | 1,839 | 21% |
| **The middle time, and a range from the earliest signer unless a majority has agreed for 300 ms** (`history`, `restore`) | 0 | 27% |
| **That range, narrowed by the judge** (`audit`) | 0 | 0.9% |

I expected the plain middle time to be sound, and it is not. A paused witness's time stands still, and a fast clock passes it. For a moment the two are a majority.
No rule without memory can tell that from one slow clock. A paused witness cannot keep agreeing, which is all that the 300 ms test.

I also expected to delete the judge. An audit cannot do without it: with one wrong clock and one witness missing, every request near the end of a period would be `MAYBE OUTSIDE`.
So it stayed for `audit` alone, [until it too was deleted](bugs/audit-dates-a-second-early.md#the-second-fix-no-judge). It could only choose inside the plain range. It cannot overrule a majority, which ended the wrong dates in log of rules 1.
Its look-ahead went too. A batch that waited for a paused witness now keeps both signers' times, which ended the wrong dates after a machine stood still.
Those batches are all of the rise from 0.6%: without the time that they truly waited, the figure is 0.6% again.
In the climate with a clock that is always wrong, the rise is from 0.98% to 1.19%, past the test's limit of 1%. Leaving out that time would ease the test, so the miss is a known issue. Three cures lost:

| cure | in doubt there | wrong dates |
|---|---|---|
| Take off each clock's excused lead before choosing the middle time | 1.05% | none, but the upper bound would rest on the judge's memory |
| The same, with the excuses as they are after that batch | 0.98% | four seeds |
| Drop the later time if the earlier clock agrees with a majority in the next stretch | 1.04% | one seed |

The review's second step, one rising time in the signed header, would make the judge needless. It changes the protocol, and was not tried.

## Which cuts a refusal lists

At first it listed the last ten. On real processes, with one slow clock and witnesses that came and went, the dates swung between exact and wide, and each swing was a side.
They pushed out the first pass, which was the true time. Now only the last swing of each pass counts, and of more than ten sides both ends stay.

## A range that holds the time

Such a batch is dropped. Keeping it looked better at first, since with right clocks its calls had begun by then. It loses twice. A `history` that has asked other witnesses
may print any time in the range, and the operator gives that time to drop the write. And a clock that stood still through a stall makes just such a range, for a batch that came later.

Dropping is right only if nobody had been told of the batch. So a range of over 100 ms is taken for a pause, or for distance, only if the batch that logs its certificate
is past the whole range and its witnesses agree. Otherwise the time is refused. My first bound was 500 ms, and a clock that was 300 ms fast then cost acknowledged writes.

## What failed in the merge

Ordering by time alone goes wrong just when cuts are needed. After all clocks come back from a day ahead, the first shard to fall would run on for a day while the others wait.
Two cures lose on paper. Ordering by the least later time sends a whole hour of one shard first, after clocks are set back for good. Counting the falls leaves a shard whose own clocks were mended behind for ever.
Now a shard waits at a fall for up to a second of the others' log, and all that wait pass together.

## Costs

- More refusals. With one wrong clock and a witness missing, `--until` used to work and now refuses, and `history` shows ranges. So does any time that clocks which were ahead had reached, even before the backup.
  In each of the old stories that had an answer and is now refused, the true cut is among those listed.
- A restore was at first 10 to 16% slower: 4.2 to 4.5 s against 3.6 to 4.1 s, in three alternate runs on a busy host, for two shards, 200,000 records and 150,000 transfers.
  It traced each batch for the last write kept, and replayed a copy of each shard, one at a time, for the first dropped. The next section takes most of that back.
- With several shards, `history` reads every shard's log once more, without replaying it.
- The code did not shrink. `crossing.go`, `excursion.go`, `setting.go` and `contest.go` went, but cuts, the merge and the two writes add more: `follow` grew by about 400 lines.

## Memory

With 3 million records of 128 bytes in one shard, the copy mattered more than the time. Two changes followed.

- **The search for the first dropped write runs the ledger itself, and undoes that.** A batch can be undone until a later one logs its certificate, which is usually the very next.
  That is enough for a busy shard, and for the write before which `history` printed the cut. Only a search that goes further takes a copy.
- **`backup` and `restore` collect garbage as a node does.** Their heap is a ledger too, and Go's default lets it double.

These are peaks of resident memory and processor time in user mode, on a busy host. Where a range is given, it is of three or four alternate runs. The archive added 15 seconds of load at most.

| command | 0c0e2aae | before | after |
|---|---|---|---|
| `backup`, beside witnesses that peaked at 1,483 to 1,534 MiB | | 1,943 to 2,246 MiB | 1,447 to 1,467 MiB |
| checking a cut under load | 1,832 to 1,934 MiB, 7.4 to 8.2 s | 2,842 to 2,964 MiB, 8.9 to 9.5 s | 1,481 to 1,494 MiB, 7.6 to 8.3 s |
| `restore --local` to that cut | 2,994 MiB, 11.5 s | 4,167 MiB, 13.1 s | 2,495 MiB, 11.1 s |
| checking a cut that is 1,467 batches before the next write | 2,095 MiB, 9.1 s | 4,315 MiB, 14.2 s | 2,751 MiB, 14.2 s |
| `restore --local` to that cut | 3,025 MiB, 12.7 s | 5,196 MiB, 17.7 s | 2,900 MiB, 19.8 s |

The first row and the last two show the collector by itself, since they avoid no copy. The undo was not measured without it.

Two costs remain. A cut that is far from the next write still pays for the copy, and for replaying up to that write. Running the ledger on without a copy would be wrong
even through batches that write nothing, since ids expire in them. And tracing each batch takes 0.5 s of the 1.1 s in which the archive is applied, which grows with the archive.
A ledger that gave only a batch's last write would save that.

## The archive's end

`--to-end` looks up one more cut. Each shard's archive ends at a moment of its own, so one shard may have a transfer's write while another lacks its decision.
Every shard starts at its last batch, and goes back to before its first batch that cites one outside the cut, until none does. The union of two whole cuts is whole, so there is one greatest, and this finds it.
Cites say too much, so [a replay of what that leaves out](bugs/to-end-drops-writes-after-a-refusal.md) then adds the batches that halve no transfer.

| question | chosen | lost, and why |
|---|---|---|
| One shard's archive goes on longer, with no transfer in between | Keep it, and print when each shard ends | Ending all shards at one time, as `--cut` demands. That throws away acknowledged writes, and brings none back. |
| The same cut, given as `--cut` | Accepted, though its shards end apart | Giving sites `--to-end`. The printed cut would then be one that `restore` refuses. |
| A gap or damage, with log after it | Refuse, and print the cut before it | Stopping there with a note. Hours of log would be dropped with status 0, though a later backup may reach them. |
| Which cites count | Those in the log's bytes | Those that the ledgers ran. That is exact, but a ledger cannot go back, so each step back would replay a shard. Too many cites only make that first cut earlier. |

I expected to lose a few batches at most ends. With three shards under transfers, two runs lost none: one killed every node, and one stopped the archive first.

## What stays out of reach

- A cut ends between batches, so two writes in one batch are dropped together.
- Log of format 1 has no cuts. Its backups have no place in the log to go on from, and its cites have no digests by which to check one.

## Warning of a clock's rate

A rate needs two readings of both clocks. `status` could ask twice, but a second is too short beside the network's jitter, and a metric needs it too. Gossip could carry the time, at the cost of a format.
Certificates already have the signers' times for a batch, and each witness has its own. It compares one batch every 2 s, and reports the least of the last eight gains if all have one sign.
A step or a late batch changes one or two of them, and so shows nothing. A witness that never signs measures itself against those that do.
