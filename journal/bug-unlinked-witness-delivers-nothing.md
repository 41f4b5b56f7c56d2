# Clients got no answer from a majority of witnesses

Found by an independent test of the core. The last release has it too.

**How it showed.** The leader was cut off from the clients and from one of three witnesses, and the clients from another. Their writes entered the log, but no call was answered until the cut ended. The leader stayed, and `status` said that the shard served.

**Cause.** A client needs f+1 witnesses to deliver the same batch, and there were three reasons why one did not, or did not act.

| reason | fix |
|---|---|
| It signed only batches that came from the leader. | It also signs one from a peer if an overdue client waits for it, as if the leader had repeated it: with its own times, and under the rule that holds batches. |
| It signed no batch that the log had settled past. So a slow link to the leader was as bad as none. | Not if a client waits for it. A batch of the promised epoch is never undone in that epoch. |
| It counted the clients that cannot reach the leader only while it could do so itself. | That count goes by the log, and needs no link. |

**What failed.** The tester named the first reason. Mending it alone changed nothing, and without the third the clients were served slowly for ever.

**Test.** `TestClientsAreServedByWitnessesThatTheLeaderDoesWithout`. All eight cases failed before.

**Cost.** A witness that lags signs and delivers for overdue clients, as the others do. Timed alternately on `harborline`, 5f89d112 against 524a2523, the p99 of a transfer at 120,000 a second was 35, 22 and 20 ms before, and 21, 18 and 18 after.
In the burst it was 1,245, 80 and 77 ms against 84, 74 and 69. Processor time did not grow. The first run met a busy host.
