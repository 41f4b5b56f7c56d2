# Charging the provider only with what is shown to be its own

The [first claim](claim.md) charged every late reply to the provider, unless one of the bank's processes had reported a stall. Each report had a threshold: 250 ms for a witness, 50 ms for a worker, and 1.1 s for a worker in a queue.
With two of three witnesses paused for 80 ms, a bank claimed for a reply that it had made late itself. A contract's reply time is about 20 ms, so most stalls that matter were under the thresholds.

## Options

| option | verdict |
|---|---|
| Lower the thresholds. | Some stall is always shorter. Each report also strikes out three whole seconds, so a noisy host could claim nothing. |
| Take off each witness's time from header to countersignature. | A paused witness dates the header when it wakes, so its pause is missed. A leader can also stretch that time, by showing a batch to too few. |
| Take off all time in which the witnesses had a batch to work on. | A busy shard always has one, so a leader could hold every reply for nothing. |
| Have the kernel date each packet. | That misses a paused virtual machine, and a countersignature that has yet to leave. |
| One heartbeat thread for each process. | It misses a core that is starved while the thread runs, and the simulator would test only a stand-in. |
| Put each second's worst stall into the statements of service. | Seconds would no longer share spans. A month would take 52 MB for each witness and shard, in place of 20 bytes. |
| **Each process signs when it had its turns, and the rest is doubt.** | This was built. The others lost on paper. |

A process knows one thing for certain: at each turn it was running. Between two turns it may have slept or stalled.
If all that time were doubt, nothing could be charged, since a process that waits for the provider mostly sleeps. So a gap has two parts.
The part beyond the timer that the process had set is **away**, and adds up. The part within it is **blind**, and counts only once for each message, because the next turn would have found the message.

Witnesses give these with the times that the archive already fetches, in 32 more bytes for each batch. Workers and gateways put them into their frames, in about 4 bytes.

`audit` went back to what the workers saw. While it took pauses off, two tests on real clocks had to accept any late call as "in doubt", and so could pass with none counted. Both are as strict as before again.

## What each rule is for

The simulator draws stalls of 5 ms to 2 s, before and inside rounds, against a reply time of 10 ms. It also runs seven ways in which a leader can be slow. Each rule was taken out in turn.

| rule | without it |
|---|---|
| A witness's time away is taken off. | Stalls of most witnesses are charged. |
| Its turns count only while it hears a majority. | Witnesses that are cut apart are charged. |
| Its work on a batch is taken off. | Slow disks are charged. |
| That work begins only when it has the header and the echoes. | A leader that holds headers, or shows batches to a few, escapes. |
| A round that is stuck ends an idle shard's slow gossip. | The same leaders escape, since the witnesses seem cut apart. |
| A worker in a queue keeps looking at its clock. | Its pause is charged. |
| A wait in the client counts while the provider holds earlier frames. | Calls that wait behind a held reply are not charged. |
| Blind time is taken off. | The drawn stalls did not show this: the worker's blind time and the witnesses' each covered for the other. Each has an exact case. |

The witnesses' times away are added over the most ready majority. The median would be too little, since different majorities can stall in turn.
A leader could still make real work for the witnesses, with old frames that the rules skip. No honest leader sends one, so after such a batch their work excuses nothing.

My first version took off a witness's longest sleep twice, wherever it fell. When a leader holds replies the load stops, and the witnesses sleep for 20 ms. So 43 ms of a 100 ms hold were doubt, and only 42 of 80 late calls were charged.
A sleep now counts only if it came before the batch, or just after it was saved. At least 65 are charged.

A call across shards is one sum, and nothing links its rounds in the other shards' logs. Judging each round alone would let a provider spread its delay thinly.
So the worker signs its own doubt and the number of rounds, and the claim takes off the worst that any shard's witnesses show for those seconds.

## On real processes

Five witnesses served two shards at 20,000 grants a second, on a host with twice as much work as cores. In each 7 s, one party was stopped for 40, 80, 120 and 140 ms. The reply time was 30 ms.

| who was stopped | late as workers saw it | charged to the provider |
|---|---|---|
| nobody | 25,828 | 0 |
| three witnesses | 148,531 | 0 |
| the workers | 152,995 | 0 |
| both coordinators | 42,523 | 3,935 |

The four stops of the provider should make about 5,200 calls late by themselves, or 9,500 with their releases. A noisy host leaves more in doubt than a quiet one, and that loss is the bank's.
