# The agent's stream, and callers on the network

The brief has 25,000 separate workers. Through the agent of 0.5.0, eight Python processes got 1,300 grants a second, and JSON from Go got 11,800.
A profile gave HTTP, JSON and the runtime 78% of the agent's time, and its lock session 5%. Even without HTTP, the handlers' contexts and timers cost about 60 µs a grant.

## One stream

A prototype, without safeguards or proofs, gave the order of the gains:

| one agent, flat out | grants a second | µs a grant in the agent |
|---|---|---|
| a request for each call, JSON from Go | 11,800 | 578 |
| a stream, with a goroutine for each call | 153,000 | 30 |
| a stream, without | 208,000 | 9 |

**Encoding.** Python and TypeScript must manage with their standard libraries. Protobuf would have been decoded in Python itself, and JSON needs base64 and 64-bit numbers as strings.
Fixed big-endian fields are one `struct` call, or a few on a `DataView`. The rare calls keep agent.proto's JSON inside the kind `Other`, so a new one needs no new layout.

**A grant is the number of its Acquire, on that stream only.** That saves a random name and a shared map for each grant, and no caller can name another's grant.
The price is that a broken stream's grants cannot be committed. A worker that moves to another agent could not commit them anyway.

**The same socket.** A message's first byte is zero, and no HTTP request's is. A second socket would have needed a flag, a path and a rule for permissions.

## No goroutine, and each call's logic once

The prototype had second copies of acquire, commit and release. Now each public call is split into sending and finishing. The agent sends, hears from the session, and runs the finishing half, which then has no need to wait.
For anything unusual it gives the same half a goroutine and a real context: a deadline that passes, a cancel, a stop, a try that an outage has ended. So giving up a commit or withdrawing an `Apply` has no second implementation.
Requests across shards, held locks with an id, `CallOff` and proofs as files have a goroutine from the start. Those already wait in several steps.

The client's hooks are behind `internal/host/started`, so that the public API does not grow. A first version put the listener in `Grant`, which left its size class. It now sits with the hold's times.

**One alarm for each caller, and not a tick.** Holds can be as short as 100 ms, with a margin of 10. A tick that short would look at every link a hundred times a second.
The alarm is set only when something is due sooner, and never put off. A busy stream with the default hold is swept once in 5 s.

**A desk writes without waiting.** Eight goroutines finish all calls. Under TLS lies a socket that takes what the kernel takes, and leaves the rest to a goroutine of that link's. So an unread link stalls no desk.

`BenchmarkStream`, on 32 virtual cores with a million grants or so for each figure. It runs the main job's mix on uniform keys, and checks no proof. Cells are thousands of grants a second and the agent's µs for each, in three runs.
The host took at most a quarter of a core.

| | first version | with the three changes below |
|---|---|---|
| 8 local streams, no proofs | 250 to 290; 21.7 to 23.5 | 268 to 293; 15.7 to 16.8 |
| 8 TLS streams, with proofs | 180 to 186; 41 to 43 | 198 to 211; 29.7 to 31.6 |
| 3,000 TLS links of one caller each, with proofs | 90 to 99; 103 to 109 | 98 to 101; 100 |

The three were measured together. Profiles on a crowded machine give their shares:

- The client's observer read the lease's clock five times a grant, at two system calls each. That was 22% of the first row. It now has Go's monotonic clock.
- A lot of 1,500 answers with proofs made a buffer of 3 MB, which was dropped and grown again: 12% of the second row. A desk now writes after 128 calls.
- Writers are answered before readers. That changes no cost, and is for a transfer's latency.

## Who may call

The witnesses see only the agent's certificate, so the agent must do their checks. Role, prefixes and expiry are in the caller's certificate. Revocation and narrowing are only in the ledger.

| way to learn of those | why not |
|---|---|
| follow the log | A confined agent may not read it, and it is 200 MB a second. |
| fetch all revoked and narrowed keys | It shows one bank the prefixes of the others. |
| ask with each call | That is a session for each worker again. |
| **ask about the callers' keys, in lots** | It is a second late. |

The answer is cut to the asker's own prefixes before it is compared, so that guessing prefixes tells nothing. One witness is enough to take rights away, and a new key needs a majority, since any majority has a witness that knows a certified order.
Each witness is asked by a goroutine of its own. To wait for a majority and cancel the rest would have had the slow ones dialled again each second.

## Shares

All callers share a session, which lets 100,000 locks and 16 MiB of changes wait. Beyond that every request waits, so a bound on calls alone would not have kept callers apart: 400 waiting writes of 64 KiB fill it.
A request therefore weighs one for each record, or for each 128 bytes.

A fixed bound for each link suits either a worker with one call or a process with 10,000. The rule of shared-memory switches needs no setting: a queue may grow while it is shorter than the free room.
Here a call is admitted while its link's weight, its key's and everybody's add up to less than the limit. So a key gets half at most, a link a third, and a newcomer always finds room.
Local callers share one key and one user, and keep the whole of `--max-grants` as before.

An agent with 6,000 links that had each made five calls had 254 MB resident, against 31 MB with none.

## 25,000 links on one machine

The target is 60,000 grants a second with a p99 of 50 ms. **It is missed.** The runs had `workloads/agents-25000.json` with a million records, 8 s at that rate, and `--processes 8`.
Each worker had its own key and link, and shared no check with another, not even a certificate's. The prototype, which had a p99 of 55 to 78 ms, let a process share those.

| an agent reads its links | cores that the host took | thousands of grants a second | a transfer's p99, s | µs a grant: agents, workers, servers |
|---|---|---|---|---|
| on a goroutine each | 0.2 | 52 | 3.7 | 159, 206, 132 |
| | 0.8 | 51 | 3.9 | 152, 208, 114 |
| | 0.9 | 54 | 3.1 | 148, 200, 113 |
| by epoll, on one goroutine for each desk | 0.1 | 57 | 2.3 | 139, 197, 119 |
| | 1.8 | 52 | 3.5 | 146, 207, 112 |
| | 1.2 | 51 | 3.9 | 148, 206, 115 |

At about 480 µs a grant the machine is full before 60,000, so the latencies are only a backlog. No call failed, and the books balanced.

**The poller lost.** A profile of 3,000 links gave the scheduler 11% and reading 12%, so I expected it to save 15%. The two quiet runs differ by 12%, and the disturbed ones by 2%.
It saved 20 MiB of each agent's 195. But its whole runs took 2 to 8 s longer, and 15% more processor time. I did not find where, and one quiet pair is too little for 130 lines and a second way to read.
It is the commit "Read an agent's quiet links on a few goroutines". [A second one won](many-links.md).

Lower rates do not meet the p99 either, with a goroutine for each link. Each cell is one phase of 4 s.

| agents; cores that the host took | thousands offered | a transfer's p99, ms | µs a grant: agents, workers, servers |
|---|---|---|---|
| 8; 0.1 | 20 | 135 | 339, 389, 426 |
| | 30 | 279 | 245, 292, 262 |
| | 40 | 227 | 186, 246, 185 |
| 4; 0.8 | 40 | 713 | 142, 275, 175 |
| | 50 | 557 | 127, 227, 135 |

At 20,000 the processes already use 23 of the 32 cores, and at 40,000 only 25. So most of that time goes by rounds and wakings, and not by grants.
I did not find what makes the tail, which [came later](many-links.md#the-tail). One guess is the load's collector, since each of its processes has 400 MiB and 3,125 workers on few cores. The prototype's load polled, and had no such heaps.

## Killing an agent

`drill faults --scenario kill-agent --rate 120000 --records 1000000` has eight agents and 32 clients, each with its own checks. The host took 0.4 and 1.1 cores in the two runs.

| one agent | the longest that any client waited for a free record, ms | its held record passed on after, s | failed calls |
|---|---|---|---|
| is killed | 251, 327 | 5.2, 5.3 | 944, 820 |
| hangs | 1,023, 1,240 | 5.3, 5.4 | 977, 665 |
| is asked to stop | 553, 393 | 4.7, 4.6 | 1, 1 |

No client of another agent had a failed call or lost a lock while the fault lasted. The one failure in a stop is the scenario's own holder, which never finishes.
The scenario's first run found that a Go worker's `Release` waited a whole lease for a hung agent. It now ends when the worker moves.

With 25,000 links at 30,000 grants a second, killing one of eight agents failed 34 jobs, in one run. The p99 was 426 and 520 ms for two seconds, against 80 to 300 in the others. The host took half a core.

## Tests that failed once

In twenty runs under the race detector on a crowded machine, the test of unread answers once waited over 20 s for its 100 MiB of reads. It now asks for 56, and its wait is only a bound on a hang.
Two tests with separate clusters also each had no answer for 30 s. The machine ran out of memory during that series, and stalled for about a minute. A second series had no failure in the 19 runs that fitted its time limit.
