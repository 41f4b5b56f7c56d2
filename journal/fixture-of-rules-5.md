# Freezing what rules 5 did

Before any rule changed for 0.7.0, 421be723 wrote a fixture, [in the way of rules 4](fixture-of-rules-4.md) and with the same generator.

**Logs.** The released tests of the ledger, and four simulated runs with posts, played into the recorder. 285 logs were chosen by the blocks that they reach: 65 MB, which pack into 3 MB.
By themselves they reach 85.7% of the ledger's statements, with every function for posts, turns and peeks. Each batch must give its root again, from the log's start and from each stored state.
Unlike those of rules 4, they were not chosen by mutants, so a condition that they reach need not decide anything.

**Clusters.** They have all that those of rules 4 have. New are a netting job of 600 records, payments to a fee account from both shards, a batch with a refused job, a peek,
the marks of a killed and of a signalled `run --once`, and an archive with a book. The netting job makes the state large enough for supplements, and a test checks that a checkpoint has one.

**What failed.** The first claim was made while the cluster ran, so it had read five batches beyond the archive's end, and no later program could make it again from the archive. It is now made last.
