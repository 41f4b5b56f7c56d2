# A failover with no standby costs live holders their locks (open)

**Found by** [runs on separate machines](starting-sooner.md): 5.6 s, and 2,308 grants lost. On one machine the copy is too quick to show it.

**Shown by** `TestAHolderOutlastsAFailoverWithNoStandby`, in the simulator, with 12 MB of state and links of 0.9 MB a second. The failover takes 5.9 s,
and a holder with a lease of 5 s is told that it has lost its lock. The waiter keeps its place. With a standby the holder keeps its lock.

**Cause.** Only a certified batch renews a lease, and the new leader cuts none until it has the whole shard. The witnesses do not count the outage against the lease,
but the holder cannot tell that outage from being cut off.

**No fix was built.** A faster copy only moves the size at which it happens; see [spares.md](spares.md). The cure is a renewal that f+1 witnesses sign
while there is no leader. That is a new signed message on which mutual exclusion would rest, and it needs a model first.

Two designs were worked through on paper.

- **The leader loads the sessions first, and renews while the records come.** A session's frames form a chain, so one with a request in it blocks every later renewal. Only idle holders would gain.
- **A witness answers a relayed frame with a promise to sign no notice for a lease.** That gives two holders in two ways, both through a restart. A witness forgets a notice that it had
  signed, and promises all the same. Or it forgets its promise, and takes over a longer silence from a peer that the frame reaches only afterwards. Each promise would need a sync, on the witnesses
  that a stall is most likely to be about.

A lost lock is told in time, and loses no write. That was judged better than a new way to have two holders.
