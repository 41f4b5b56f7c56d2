# When a client makes its reads wait

## The problem

Servers pay by the frame, so [a crowd's reads wait for company](many-clients.md) while rounds are long. The wait was the queue beyond 10 ms, times an eighth of the sessions in the last batch, after two long rounds.
With 2,000 clients at 20,000 grants a second, a read's p99 to its grant was 221 ms, and a transfer's 15. The shard was not overloaded. Three things were wrong:

- One job has two rounds, so one pause passed for a lasting queue. The batch after a pause is also the largest.
- Each of those clients had a request every 100 ms, so most waits saved no frame.
- The wait was meant to shrink as requests gathered. But a waiting session takes no turn for new reads, so it seldom did.

## The rule

Let q be the queue in the shortest of the last three rounds, r that round, b the round without queues, S the sessions in a batch and t the time between the session's own requests. Two bounds limit the time g between frames.

- **Fair.** A frame costs the others about qS/8, and the g/t requests that share it should not lose more together. So g is at most the root of qSt/8. This is what the old rule would have given if it had seen each request.
- **Useful.** If all sessions send every g, the load is proportional to 1/g, and r = b/(1 - load). The sum g + r is least at g = qr/b.

The session waits for the smaller, less t, since its requests are that far apart anyway. So a client with a request every 100 ms waits only once rounds stay above about 19 ms,
and one with a request every 2 ms gathers a few whenever there is any queue. The dead band of 10 ms is gone, because it kept a standing queue of that length. Writes do not wait, as before.

## What it gained

Our timings are poor, since the host took up to 4 cores. A trial build with only the second bound, and other ways to pace, gave these for 250 clients at 120,000 grants a second, in one run each.

| p50 and p99, in ms | a read to its grant | a transfer | frames a second |
|---|---|---|---|
| the old rule | 26, 74 | 47, 113 | 28,000 |
| the second bound | 23, 64 | 41, 87 | 29,000 |
| that, and writes wait up to 5 ms | 21, 51 | 39, 74 | 30,000 |
| a fixed gap of 10 ms | 36, 166 | 68, 287 | 28,000 |
| that, for writes too | 25, 54 | 49, 93 | 22,000 |

With 2,000 clients on that host, before links were polled, the leader's checks of signatures were overloaded, and a read's p99 was over 600 ms under either rule.

The rule as it is, together with [polled links](polled-links.md), gave the rows marked "now". They had 300,000 records, four processes of clients with a key each, and 4 s at the full rate, in one run each.
The host took less from them than from the earlier runs, so part of the gain is the host's. We did not time the rule apart from the links.

| p99, in ms | a read to its grant | to its release's answer | a transfer | target |
|---|---|---|---|---|
| 250 clients at 120,000, before | 74 | 118 | 113 | |
| now | 48 | 75 | 68 | 40 |
| now, and writes wait up to 4 ms | 48 | 75 | 73 | |
| 2,000 clients at 20,000, before | 614 | 786 | 195 | |
| now | 34 | 51 | 45 | 30 |

**Both targets are missed.** Letting writes wait gained nothing, and was removed ("Let a crowd's writes wait for company too").
In both loads the clients take 10 or 11 of the 32 cores and the nodes 14. With 250 clients, a batch's deliveries wake a hundred of them at once, and the load generator itself starts jobs 11 ms late at its p99.
A batch then takes 8.6 ms to its certificate, though no thread is full. We think that those waves take the nodes' cores, and have not tested that on separate machines.

A [second rule](reads-that-ride.md) now goes by the sessions in a batch, and so needs no queue to act on.
