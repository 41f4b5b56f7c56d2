# A failover with no standby cost live holders their locks

**Found by** [runs on separate machines](../starting-sooner.md): 5.6 s, and 2,308 grants lost. The simulator shows it with 12 MB of state and links of 0.9 MB a second.

**Cause.** Only a certified batch renewed a lease, and the new leader cuts none until it has the whole shard. The witnesses did not count the outage against the lease,
but the holder could not tell that outage from being cut off. A [lagging witness](lagging-witness-stops-shard.md) and [starved nodes](rolling-restart-redial-storm.md) cost locks in the same way.

**Fix.** A holder that misses a renewal asks each witness for a [respite](../../docs/epochs.md#respites): its word to sign no notice for a few seconds. An expiry takes f+1 notices,
so f+1 respites rule one out. Nothing is signed or synced, and the log is as it was.

An earlier design of this kind was dropped on paper, since a restart gave two holders in two ways. Each has its answer:

| a restarted witness | answer |
|---|---|
| forgets a notice that it had signed, and gives a respite all the same | The client counts a respite only if it arrives before that witness can have signed one. So the witness need remember nothing. |
| forgets a respite, and takes over a longer silence from a peer | Its marker says when it last gave one. With no marker it waits for a whole respite, as Chubby's new master waits out a lease. |

**Not kept.** Always waiting after a start needs no marker, but would bring back [leases that restarts stretch](restarts-renew-dead-lease.md). So did a marker with the longest time still owed. A respite of a fixed length does nothing for a lease whose margin is longer.
Loading the sessions before the records would help only idle holders, since a frame with a request in it blocks the renewals behind it.

**Tests.** `TestAHolderOutlastsAFailoverWithNoStandby` and `scenarios/respite_test.go`. Random runs hold the witness and the client each to its half of a respite, and four mutants break those halves.
`models/` does not have respites.

**Cost.** In a stall each holder sends every witness a small message a second. For 4 s and a fifth of the lease after a reboot, a witness gives no notice, so a dead holder's locks can last that much longer.
`Lost` no longer closes merely because every coordinator is down. The failover itself is no shorter.
