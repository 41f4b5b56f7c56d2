# Making way for another key costs a holder its lock (open)

Found by an independent review of what the journal and the manual admitted.

**How it shows.** Nodes with 300 open files took 113 clients of one key, each with a lock. One client of a second key then cost the 100th its lock.

**Cause.** It is the price of [making way](leaked-clients-shut-out-other-keys.md). When every link is a holder's, a node must close a holder's or shut the other key out. No fix was tried.

**Test.** [crowded-links-cost-a-lock](../../test/known/crowded-links-cost-a-lock), which is expected to fail. A limit on the leader alone did not fill the cluster: further clients got their locks all the same, each after a second.
