# After a failover on nearly full links, resends swamped the cluster

Found in the project's own runs of `stampede` ([overload.md](../overload.md)), and repeated in the simulator when an eased test was put back.

**How it showed.** 200 clients filled three quarters of the links. After a failover, 21 jobs ended in 2 s in place of 980, all 200 holders lost their locks, and honest leaders were accused 669 times.

**Cause.** The earlier attempts went after the clients' relays. But the nodes filled their own links: the leader sent late batches again every 150 ms, and each witness all its open offers,
though the first copies were still in the queue. Each certificate also restarted the leader's resends at once.

**Fix.** Neither is repeated onto a link that has a backlog (`Env.Backlogged`, which asks the link's queue and the kernel). A batch is late only once no certificate at all has come for a while.
No client's timer changed, so a leader earns no time by answering slowly.

**Test.** `TestAFailoverUnderACrowdCostsNothing`, on tight links. With eight seeds no call fails, no lock is lost and nobody is accused.

**Cost.** A lost batch is sent again up to 150 ms later. On tight links the failover leaves the clients in step, and they get 610 to 810 jobs in 2 s.

**Limit.** This mends full links. Where thousands of clients meet nodes that are short of cores, holders [still lose their locks](rolling-restart-redial-storm.md).
