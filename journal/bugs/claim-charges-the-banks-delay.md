# A worker's own outage is claimed against the provider

**Found by** an independent test of claims.

**How it showed.** One worker lost its whole network five times for 0.8 s, while another was served promptly. The claim charged the coordinator with five late replies.

**Cause.** A claim checks that the witnesses were fit, and deducts pauses of the worker's process. Nothing records that the worker could reach no witness either.

**Fix.** A session already greets the witnesses once a frame has waited for 150 ms. If neither a majority nor the leader answers in another 150 ms, it reports all the time since it last heard either as time away. Gateways do the same.
That time may reach back into laps that have been sent, so `core.AddLap` moves the excess into those. No format changes.

**Test.** `TestTheBanksOwnNetworkOutageIsNotClaimed`, for a worker and for a gateway. The fix sends no new message.

**Left.** An outage that is over before the greeting looks exactly like a slow link to the provider: 119 ms of an outage of 200 are charged. Since [later rounds count](claim-misses-later-rounds.md), that holds in those too.
And a session that only waits for a grant has no frame out, so it greets nobody. On real processes, six of six outages of 250 ms were charged for such a worker.
`TestTheBanksOwnShortOutageIsNotClaimed`, `TestAWorkersOwnOutageDuringAWaitIsNotClaimed` and `TestAGatewaysOwnOutageDuringAWaitIsNotClaimed` are expected to fail.

A leader can also [make the witnesses silent](withheld-header-excuses-late-reply.md), which passes for such an outage.

**What failed.** A fix had every session that awaits a reply greet the witnesses after 20 to 40 ms of silence. It worked: none of those six outages was charged, and a cut of the link to the leader alone still was.
It was undone, because an independent test found that it lost locks:

| on real processes | without the greetings | with them |
|---|---|---|
| what one waiter sends to five witnesses | 7 kbit/s | 147 kbit/s |
| a write beside 100 waiters behind 2 Mbit/s, in three runs | 15 to 32 ms | 5 s, and grants were lost |
| p99.9 of 2,000 busy clients, in two quiet runs | 0.5 and 0.6 s | 1.0 and 1.2 s |

Idle waiters form no crowd, so nothing held their greetings back. A failover beside 1,000 waiters or 2,000 readers was no slower.
A rest of 16 times a greeting's queueing still lost grants on the thin link. A gap of 150 ms for waiters charged one of the six outages, and was not tried on the thin link. Nor were greetings by gateways alone.
`TestAWaiterDoesNotKeepGreetingTheWitnesses` fails with the undone fix.

No rate of greetings is a whole cure. An outage between two of them can drop only the frame or the reply, which TCP sends again 200 ms later.
Every process of the bank then sees just what it would if the provider had dropped that packet.

**Shown in the simulator.** We held a read back for the same time in two runs: once with all of the worker's links down, and once with only the provider's link slow. Then we hashed every message of each run with its time.

| held for | the two runs | the bank's outage is charged |
|---|---|---|
| 70 and 100 ms | the same | no, too little is certain |
| 150 ms | the same, in all 7,373 messages | yes |
| 200 and 250 ms | differ in the greeting's answer | yes |

So at 150 ms any rule that reads those messages charges both or neither.

For the last row we tried taking a greeting for unanswered after one round and 10 ms, in place of 150 ms. The bank's outage was then not charged, the provider's delay still was, and the simulated tests of claims passed.
But a leader could then hide a delay of 170 ms behind a replay of 10 ms, where it needs 20 ms today. By the same rule, witnesses that are merely busy would excuse every stall of the provider's.
And an outage that drops the greeting is already seen, since TCP repeats that only after 200 ms. We did not keep it.
