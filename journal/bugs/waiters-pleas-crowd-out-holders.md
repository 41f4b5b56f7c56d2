# Waiters' pleas cost holders their locks in an overload

**Found by** an independent test of the fix for [a stalled gateway](late-read-costs-a-gateways-locks.md), which caused it.

**How it showed.** In the simulator, a gateway had 45 kB/s to each node. Its 200, 260 or 320 clients took turns at 40 records, and six idle holders all lost their locks. Before that fix, none did.

**Cause.** A waiter whose renewal is late now pleads. In an overload all of them do, and no window limits pleas. They filled the links to the witnesses, and holders' pleas waited behind them.

**Fix.** A waiter marks its plea, and the gateway drops it unless no bundle has been certified for a second, or for half of that waiter's wait. Witnesses excuse a waiter for long only in such a stall.
In those three runs all six holders now keep their locks.

**On real processes** the figures are noisy, since the machine was busy and the links were near [their limit](overloaded-gateway-costs-locks.md). One gateway had one thin uplink, and each cell is one run. It has the holders, of 10, that lost their locks.

| load | waiters never plead | they always do | this fix |
|---|---|---|---|
| 300 clients take turns, 1.6 Mbit/s | 10 | 10 | 0 |
| the same, 1.8 Mbit/s | 4 | 0 | 3 |
| the same, 2 and 2.3 Mbit/s | 0 | 0 | 0 |
| 250 wait, 1.4 Mbit/s | 10 | 10 | 0 |
| the same, 1 Mbit/s | 10 | 10 | 10 |

An independent test repeated the 250 waiters at 1.6 Mbit/s. Holders lost locks in 6 of 12 runs with this fix, and in 4 of 10 with a gateway that passed no waiter's plea. A single run thus says little.

So only the simulator shows that the pleas made things worse. The stall's own case still passes: in two runs, with stalls of 17 and 44 s, four waiters and four commits with leases of 2 to 5 s lost nothing. Without their pleas, 15 of those 16 failed.

**What failed.** Pleading less often saved the holders in one of the three simulated runs. Letting a waiter's plea move no frames ahead changed nothing.

**Cost.** In an overload a waiter can lose its place one respite sooner. If bundles are over a second apart, the pleas still pass.

**Test.** `TestWaitersPleasCostNoHolderItsLockInAnOverload`, which fails without the fix.
