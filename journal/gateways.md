# Gateways: the process and the worker's side

[The study and the models](models-of-gateways.md) chose gateways that nobody trusts. This entry is about building the gateway itself and the worker's way of using it, with every frame signed.

## The gateway is a client

A gateway must find the leader, follow failovers, relay to the witnesses, send again, spread large frames, make evidence and learn new cluster files. A client's session already does all of that in about 2,000 lines,
and most of those lines answer a bug that was once found. One option was a second, simpler copy for gateways. The other was to give the session one more kind of frame.

The second won. `session.Uplink` is about 150 lines, and the session has four places that ask whether it is a gateway's. The gateway's own package deals only with workers.
The first 200 random runs of the simulator with gateways all passed, and so did the first drill on real processes.

## When a worker moves

Rule 15 says that a worker moves when a frame is overdue and its spare shows a newer certificate, so that a failover moves nobody. Read literally, that moves workers whenever rounds take over 300 ms, since a busy shard always has a newer certificate.
It also moves about half of them just after a failover, when the spare's first certificate races the carrier's first delivery. Two changes mend this.

- The spare answers only once a frame that it made *after the question* is certified. Under overload its round is as slow as the carrier's, and began 150 ms later, so the carrier wins.
- The worker asks after 150 ms, and moves 150 ms after the answer. A gateway that hangs still costs 300 ms, and a failover's race is over long before.

Silence cannot be the only other signal. In an outage no gateway has a certificate to show, so 25,000 workers would try every gateway and then every witness. So a gateway also answers at once, without a certificate,
if most witnesses answer it. Only a gateway that says nothing for 500 ms counts as down.

A waiter has no frame in flight, and would learn of a hung gateway only at its next renewal, up to 1.3 s after its grant. It now renews after 500 ms. Holders do not, since 25,000 of them would add 25,000 frames a second.

Each worker ranks the gateways at random, and returns to a better one when that shows a round. Without this, a rolling restart would leave the last gateway empty.
A gateway that answers and does not carry goes to the end of the ranking, or it could cost its workers 300 ms every few seconds.

## What was left out

- **Receipts** do not pass through gateways. After a failover each worker would show its void receipt to five witnesses, on links that it would first have to dial. The gateway's own session keeps the receipts of the same batches.
- **The gateway removes no repeated frames.** A worker sends everything again only when it moves, or when the log has skipped a frame as out of turn. An overdue worker sends one new frame, whose fate shows whether more is needed.

## A mistake

The first version never told the session that a gateway's link had broken. Every random run passed, because the worker moved 300 ms later by the other rule. Only the test that allows a killed gateway 50 ms found it.
