# A leader that keeps a heavy batch's header back is not charged with the delay

**Open.** No fix has been tried.

**Found by** an independent reading of the fix for [a worker's own outage](claim-charges-the-banks-delay.md), and then shown with an altered coordinator.

**How it showed.** The leader gathered the calls of 140 clients, with 250 steps each, into one batch. It sent the proposal after 125 ms and the header after 450. Witnesses and clients were unchanged.
In the control it sent both after 450 ms. Another worker made one write in each round, and `audit --late` gave these figures. The leader kept the lead, with no evidence.

| clients | the leader keeps back | that write took | charged with over 50 ms |
|---|---|---|---|
| 140 | the header | 495 to 558 ms | 1 of 8 |
| 140 | the whole batch | 550 to 645 ms | 8 of 8 |
| 200 | the header | 528 to 621 ms | 0 of 16 |
| 200 | the whole batch | 593 to 800 ms | 7 of 16 |

The host was very busy, which also counts as time away. The simulator has no such noise. There a batch takes 85 ms to replay, and a read takes 536 ms:

| the leader keeps back | the worker's time away | the witnesses' | charged |
|---|---|---|---|
| the header | 300 ms | 378 ms | 0 |
| the whole batch | 0 | 67 ms | 165 ms |

With a light batch, a withheld header was charged on real processes: 312 to 329 ms of about 425.

**Cause.** A witness's ledger is busy while it replays a batch, and for as long again while it awaits the header. Then it replays the batch anew. Two excuses take that for an outage of the bank's:

- A busy witness sends no status. So its peers hear no majority, and count the time as away. This alone is enough in the simulator, and was the larger part on real processes.
- A busy witness answers no greeting. After 150 ms of that, a worker takes its own network to be down, and counts all the time since it last heard anybody.

So a leader can hide a delay of several times a batch's replay, if the bank sends enough work for such a batch. The audit still lists the reply as late, and the claim lists it apart.

**A possible cure.** Have a busy witness send its status and answer greetings from what it knew before the replay. Both now read the ledger, and elections depend on the status.

**Test.** `TestAWithheldHeaderDoesNotPassForTheBanksOutage` is expected to fail. Its control keeps the whole batch back.
