# `job --out` took many minutes for a netting job

**Found by** an independent test.

**How it showed.** For a job of 16,000 accounts, `job` took 12 to 26 s, and with `--out` about 40 ms for each write.

**Cause.** The write before each of the job's was sought by itself, which decoded the whole earlier commit or replayed its log each time. Each line also gathered the commit's ids anew, and had its certificate checked again.

**Fix.** One pass for each shard finds them all, and reads each page once. A certificate that lines share is checked once. `job --out` takes 2 s.

**Test.** `TestAWideJobHasItsIDsOnceAndIsProvedInOnePass` counts the batches that are replayed.

**Cost.** The earlier writes in a job's file have no ids, and the time of their own shard. They serve only to prove old values.
