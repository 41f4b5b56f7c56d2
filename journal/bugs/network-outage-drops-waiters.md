# Waiters with a short lease lost their places in a network outage

Found by an independent test of outages.

**How it showed.** Thirty clients with a lease of 1 s waited for a record, and every packet was dropped for 2.2 s. Eighteen of them got `ErrLost`.

**Cause.** An outage does not count against a lease, but the time after it does, and links do not all return at once. TCP waits longer after each loss, and repeats a lost dial only after a second.
If the servers' links return first, a lease of 1 s runs out before its client is heard.

[Giving up on a dead link sooner](firewall-forgets-workers.md) hid the case, and only moved the bug: in 96 outages of 0.5 to 4.7 s, waiters lost their places in three, all of about 4.4 s.

**Fix.** Once the log has stood still for 600 ms, a witness calls no session silent for the next 2 s of work. It does so once in each silence, so a run of outages cannot keep a dead holder's locks.
In 48 outages of 1.2 to 4.6 s no waiter then lost its place, where two of the same 48 had cost some before.

Dialling more often would not do, since a dial on a distant link may rightly take a second.

**Tests.** `TestAWaiterThatIsSlowToRejoinAfterAnOutageKeepsItsPlace` and `TestASessionHasTimeToRejoinAfterOneOutageInEachSilence`. `TestAnOutageCountsAsOneStep` now shows its hour-long outage with the default lease.

**Cost.** After an outage or a slow failover, a dead holder's locks can stay up to 2 s longer.
