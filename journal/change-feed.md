# The change feed: where old values come from

**Problem.** A bank needs every committed transfer in its reports, and had only `export`, which copies a whole shard. The feed must give each commit with its old and new values,
resume after any restart, keep up with 400,000 grants a second, and cost nothing much when nobody reads.

The log cannot be served as it is. It has no old values. A commit names its records only by their places in an earlier request, and an `Apply` has its plan but not its results.
All of that exists only while a ledger replays the batch, and a ledger can replay only forwards from its checkpoint. Under the main job a checkpoint is seconds old, and a witness that is stopped cleanly may write one at its very end.
So the question is who keeps what the replay saw, and for how long.

## Options

The main job changes 6.6 MB a second at 120,000 grants, and so about 22 MB in the burst. Its log is 9 MB a second.

| option | reaches back | after a restart | cost with no reader | verdict |
|---|---|---|---|---|
| The reader replays the log, as `history` does. | the oldest checkpoint | the same | none | It needs 1.6 GiB for each reader and shows it every bank's records. It is kept for `--archive` alone. |
| A witness replays a second copy on demand. | its checkpoint | the same | none | It doubles a witness's memory, and a reader could make it do so. |
| A ring in memory, filled only while somebody reads. | since the first question | nothing | none | The other witnesses have nothing when the reader's own fails. |
| A large ring in memory, always filled. | 39 s for 256 MiB | the checkpoint | a sixth more memory | A reader that is 50 ms behind can meet a gap after a clean restart of all witnesses. |
| Old values in the log. | 10 minutes at most | the same | 70% more bytes in every sync | The sync is on the round's path, and it starts before the replay has ended. |
| Pages on disk, always. | 1 GiB | the same | 6.6 MB a second on each witness's disk | Every cluster would pay for a feature that it may never use. |
| **8 MiB in memory always, and pages on disk once anybody has asked.** | 1 GiB | the same | copying each write twice | built |

Only the last was built. The others' figures are worked out from the measured rates.
1 GiB is 160 s of the main job, 50 s of its burst, or half an hour at 1,000 transfers a second.

## How it works

- The ledger notes each write in the batch's undo journal, so an undone batch leaves no trace. It hands a batch on when the log shows its certificate. Lanes run commits side by side, so the notes are sorted by pass and session, and a cursor means the same on every witness.
- The witness that is asked tells its peers, once for each page. The 8 MiB cover the moment that this takes. `export` asks before it takes its cut.
- Pages are written beside the core, and synced only at the first page, when a file is full, and when a checkpoint is about to count. What a crash loses is after the checkpoint, and the start's replay makes it again.
- Saving ends when 1 GiB has been written without a question. By then no cursor that was ever given out is still on the disk, so this needs no timer and no list of readers.
- A reader pulls pages and has no state at the witness in between. One that stops costs nothing beyond the saving, and none can make a witness keep more.

Replication slots, as in PostgreSQL, would have let a witness drop what all readers have. They lost because each witness would have to know each reader, and a forgotten slot needs a limit anyway.

## Figures

These are shares of a witness's processor time, by `perf` over 10 s at 120,000 grants a second on a million records. The host was busy, so they say nothing of latency.

| work | who does it | share |
|---|---|---|
| noting writes and copying them into the page | every witness, always | 1.1 to 1.4% |
| saving pages | every witness, once there is a reader | 0.8 to 1.0% |
| serving one reader of all records | one witness | 0.9% |

`BenchmarkRecordChanges` could not tell the first from noise: 1,021 to 1,258 ns a grant without notes, and 1,058 to 1,239 with them.
`changes --follow --json` took 13% of a core and 38 MB. From a witness's disk it printed 203,000 commits a second, where the burst makes 36,000. With `--archive` it replayed a load of a million records and 30 s of that run in 9.2 s.

## What a reader cost in the burst

One run gave a burst's p99 of 56 ms with no reader, 78 ms with one, and 69 ms with one that had stopped. So most of any cost had to be on every witness, and not in the serving.
Once anybody had asked, no witness used a page's memory again, lest a reader still had it. That was 28 MB of garbage a second on each. The serving one also filtered and encoded every batch, even for a reader of everything.

A page is now used again unless a reader, the disk or a checkpoint has it. One that loses nothing to the filter is sent as it is. `BenchmarkServe` gives a witness's cost for 10 ms of the burst, in three runs on a busy host:

| reader | before | after |
|---|---|---|
| none | 24 to 37 µs, 5 kB | 25 to 30 µs, 5 kB |
| stopped, which only the reuse helps | 109 to 124 µs, 281 kB | 23 to 58 µs, 5 kB |
| following | 577 to 663 µs, 728 kB | 147 to 199 µs, 244 kB |

That leaves out the disk, which still takes 22 MB a second on each witness. These figures do not show what the p99 has gained.

[Transfers in the feed](feed-transfers.md) has the other half.
