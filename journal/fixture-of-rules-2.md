# Freezing what rules 2 did

Rules 3 changes ids, deletions, evictions and sessions, and the ledger's data path is to be rebuilt. Old logs must still replay to the same roots.
The ledger's own tests cannot show that, since they and their reference change along with it. So the released code, 0c0e2aae, had to write down what it does.

| way | result |
|---|---|
| Script a real cluster. | It is the only source of real disks, archives, backups and exhibits, so it was kept for those. But real limits take gigabytes or minutes to reach: one lapsed id costs 112 s of idle log. |
| Write logs by hand, one for each rule, as for rules 1. | It reaches only what its author thinks of. Not built. |
| Record every ledger in the released tests and the simulator, and choose by coverage. | Kept. Two added lines in a copy of the released ledger wrote down 13,000 logs, 2.8 GB in all. |

About 2,100 of those logs were replayed on the unchanged release, each with its own coverage. One in twenty was too large, or did not replay because its test reaches into the ledger between batches.
Taking each time the log with the most new blocks for its size, 62 logs reached all that the others did, in 1.9 MB. Blocks say nothing of boundaries, so seeded random runs and the small logs of every test were added: 274 logs and 8,810 batches, in 3.6 MB.
Changing `>` to `>=` in the lapse of ids fails them.

Each log replays from its start, from the released snapshot at two thirds, and from the present program's snapshot of the same batch. Signatures are blanked, since the ledger takes them on trust and they do not compress.

The clusters took 13 MB as a zip file, because three witnesses, two copies and the archive hold the same batches. One zstd stream with a long window takes 2 MB.

**What coverage then showed.** No log had a look back at a lapsed id, though tests of it were among those chosen: they undo the batch that asks, and only a ledger's final log was kept.
Limits that take thousands of tickets were missing too, since their snapshots are mostly hashes. Eighteen more logs close those gaps, most of them written for the purpose and played on the released code.
The logs now reach 85% of the released ledger's statements. The rest is views, undo, restores, snapshots under change, the tidying of memory, and one shortcut for a list of orphans.
One released form is not in any snapshot: the list of jobs that wait only for the next batch, which takes over 8,192 jobs at once.

**A wrong guess.** The seeded runs under low limits seemed to be missing from the choice. The recorder took a test's name from the stack, and their subtests have none there, so they had been sampled away among the simulator's logs.
