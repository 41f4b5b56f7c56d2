# A rolling restart under thousands of clients cost every lock (eased, still open)

Found by an independent test of outages.

**How it showed.** 7,500 clients, with seven nodes on 4 cores. Witnesses were restarted in turn, and all 300 holders lost their locks.

**Cause.** Every client dials each restarted witness. Up to 1,024 handshakes ran at once and kept the core's turn waiting, so frames became overdue, which made more clients dial.
Handshakes that took over 500 ms were ended, and their work was done again.

**Change.** A quarter of a node's cores compute handshakes, and the excess waits in the kernel's queue, where it uses up no grace.

| | runs that reached the restarts | with no lost lock | their gaps |
|---|---|---|---|
| before | 6 | 1 | 1.4 s |
| after | 7 | 4 | 0.6 to 2.0 s |

The machine had a load average of 70 to 230 on 32 cores. In the three misses after the change, other work had starved the nodes or the clients.

**Test.** `TestAWaveOfHandshakesTakesFewCores`. The case stays.

**Cost.** A node takes in a wave of new clients more slowly, and so a restarted witness may hear its peers later.

**Still open.** The gaps exceed the promised 500 ms. When the nodes got under 2.5 cores, rounds took seconds with no restart at all, and holders lost their locks:
that is what remains of the [storm of relays](bug-relay-storm.md). Not tried: spreading the dials, having `--safe-to-stop` wait for the clients, and checking holders' renewals first.
