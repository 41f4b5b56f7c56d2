# A failover with no standby costs live holders their locks (open)

**Found by** [runs on separate machines](starting-sooner.md): 5.6 s, and 2,308 grants lost. On one machine the copy is too quick to show it.

**Shown by** `TestAHolderOutlastsAFailoverWithNoStandby`, in the simulator, with 12 MB of state and links of 0.9 MB a second. The failover takes 5.9 s,
and a holder with a lease of 5 s is told that it has lost its lock. The waiter keeps its place. With a standby the holder keeps its lock.

**Cause.** Only a certified batch renews a lease, and the new leader cuts none until it has the whole shard. The witnesses do not count the outage against the lease,
but the holder cannot tell that outage from being cut off.

**No fix was built.** A faster copy only moves the size at which it happens; see [spares.md](spares.md). The cure is a renewal that f+1 witnesses sign
while there is no leader. That is a new signed message on which mutual exclusion would rest, and it needs a model first.
