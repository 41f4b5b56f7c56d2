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

**A wrong guess.** The seeded runs under low limits seemed to be missing from the choice. The recorder took a test's name from the stack, and their subtests have none there, so they had been sampled away among the simulator's logs.
