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
if most witnesses answer it. Only a gateway that says nothing counts as down.

A waiter has no frame in flight, and would learn of a hung gateway only at its next renewal, up to 1.3 s after its grant. It now renews after 500 ms. Holders do not, since 25,000 of them would add 25,000 frames a second.

Each worker ranks the gateways at random, and returns to a better one when that shows a round. Without this, a rolling restart would leave the last gateway empty.
A gateway that answers and does not carry goes to the end of the ranking, or it could cost its workers 300 ms every few seconds.

## 25,000 failure detectors

All figures here are single runs on a machine of 32 cores that other work kept full, so they show behaviour and not speed.

The first run with 25,000 clients and 8 gateways collapsed at an offered 5,000 grants a second. It served 580, lost 11,078 grants, and had not recovered after a minute. The rules above were right for one failure and wrong for an overload.
Each client's first call paid for its session, which made answers slow. Slow answers made every client move, and a move closed a link that had to be dialled again. Gateways that were busy with handshakes then seemed silent, so clients dialled all eight, and then the nodes.

These changes went in together, so none has a figure of its own. In the simulator, five reads whose answers took 1.5 s had cost 4 gateways and 118 frames under a lease of 2 s. With the default lease they now cost 2 gateways and 15 frames.

- A move keeps the old link as the spare, so it costs no handshake.
- A silent carrier is left only for a gateway that has answered. When both are silent, the worker waits two renewals before it dials anything.
- The wait before a move grows with the round that the spare took. The spare's round queues behind its workers' frames, so a full gateway does not look quick.
- A worker whose own timer fired late starts the wait again.
- A carried frame is overdue after two renewals, as in any crowd, and not after 300 ms.
- `Open` sends the session's first frame, without MACs. Those would have cost ten key agreements to save five checks of a signature.

The same run then served all 5,000 grants a second at a p99 of 28 ms. At 8,000 a second, a gateway, the leader and a witness were killed 3 s apart. No call failed, and no second after the first kill had a p99 above 311 ms.
Offered 80,000 a second, far beyond what the machine had left, it served 4,000 to 35,000 and worked the backlog off. But 116 of about 475,000 jobs lost their grants then, in rounds of several seconds.
A second such run, while other work kept the load average near 150, served under 300 a second from its start and was stopped after 16 s.

That remains a known issue. A gateway keeps up to 2 MiB of bundles in flight, which is a frame from every worker, and a renewal can pass none of them. The simulator shows that this alone loses locks, though starved clients may have been the larger cause in those runs.
The likely cure is a window on requests that shrinks with the round, as a direct client has, with renewals and releases ahead of it. It is not built.

## Bulky workers

Turns by the frame are not fair when frames differ a thousandfold. Eight workers that committed 1 MiB each made a ninth's small call take up to 523 ms, against 87 ms on direct links.
Eight that read 32 MiB each made it 700 ms, against 39. Now one bulky frame is uncertified at a time, and small ones pass those that wait.
The small call then took at most 35 to 45 ms beside the commits. Beside the reads it took 237 to 358 ms, because a gateway cannot know that a reply is long until the first has come.

## Where the time goes

With 2,000 clients, a frame costs about 80 µs in a gateway. The signature's check is 27% of that and system calls are 27%, both on several cores. The core's own turn is 13%, so one gateway's shard could take about 100,000 frames a second.
The same frame costs about 185 µs in its client, 65 in the two coordinators and 160 in five witnesses. An idle client has two links and about 160 KB.

That is half a millisecond in all, so 32 cores carry about 65,000 frames a second. 80,000 grants a second from 2,000 clients are 145,000 operations, so more than two must share a frame, and a client sends one every 30 ms.
A read waits for that twice, which alone reaches a p99 of 60 ms. So that target needs more machines or cheaper frames. Unsigned frames would save about a fifth.
Letting the clients of one process share a checked certificate would save 8%, but only in the benchmark, since real clients are separate processes.

One run on a quiet host, with a million records and 4 gateways, missed that target by far. Times are the median and the p99 to the acknowledgement, in ms.

| route | grants a second | read | transfer |
|---|---|---|---|
| direct | 20,000 | 12, 51 | 12, 45 |
| gateways | 19,900 | 31, 124 | 31, 119 |
| gateways | 77,900 | 150, 430 | 104, 406 |

Both runs through gateways kept about 25 cores busy, of which the gateways took 5. On one machine they only add work.

## What was left out

- **Receipts** do not pass through gateways. After a failover each worker would show its void receipt to five witnesses, on links that it would first have to dial. The gateway's own session keeps the receipts of the same batches.
- **The gateway removes no repeated frames.** A worker sends everything again only when it moves, or when the log has skipped a frame as out of turn. An overdue worker sends one new frame, whose fate shows whether more is needed.

## Two mistakes

The first version never told the session that a gateway's link had broken. Every random run passed, because the worker moved 300 ms later by the other rule. Only the test that allows a killed gateway 50 ms found it.

A gateway that started while most witnesses were down asked them once for a batch to cite, and never became ready. A session repeats that question only while it has requests, and a gateway has none.
The random runs missed this too, because their clients went direct. They now demand at the end that every gateway is ready. In both cases a fallback hid the fault from tests that checked only the answers.
