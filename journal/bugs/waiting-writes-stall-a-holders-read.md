# A worker's waiting writes kept its own holder from reading (partly open)

**Found by** an independent test. Two fixes caused it: [the line at the agent](agent-share-fails-go-calls.md), and [the packages' bound](packages-overfill-the-agents-line.md).

**How it showed.** A job held a record and read another, which nobody had locked. Its process had writes waiting for the first. The read waited behind them, and they for the job. On the network 100 writes of 60 KB were enough, and on the socket 9,000 of 3,800 bytes.

**Cause.** Both lines were strictly in order of arrival, and calls that waited for locks had their room.

**Fix.** A new request passes the agent's line if it fits, is no batch's, and names no record or id that waits there. So no read passes a write of its record. A smaller call always fits beside larger ones, since each may take only half of what is left.
The packages count bytes only on the network. A local agent's refusal is believed, so the bound gained nothing there.

**Test.** "can read past their line" in `TestCallersOnTheNetwork`.

**Cost.** The line keeps a count for each name. Calls on different records may be admitted out of order. By reading, a worker that keeps its share full of small calls can keep its own wide one waiting.

**What is left.** On the network, a worker with over 32 MiB of waiting requests still keeps its holder's call back in its own line, in all four languages. `test/known/waiting-writes-stall-a-holders-read` shows it. The same rule would serve there, and has not been built.
By reading, the agent's line has two more such cases, since a call can pass only when it arrives. One is a read that came while its key was unconfirmed. The other is a share that is full of writes as small as the read.
