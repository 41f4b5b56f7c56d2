# A burst of large writes takes nodes past their memory

**Found by** an independent test of the record of a loaded cluster. **Fixed by [one budget](../memory-budget.md).** This is the first attempt, which only narrowed it. The last release has it too, but less: 460 to 482 MiB in the same case.

**How it showed.** Every node had 400 MiB, and the shard was 72% full. With no fault, 300 clients each made two `Apply`s of 1 MiB that only overwrote.
All three witnesses went from 230 MiB to between 640 and 915 MiB together, where a control group would kill them. The same calls from 4 clients peaked at 339 MiB.
With only `GOMEMLIMIT` they collected garbage without end: under a tenth of the calls succeeded in 50 s, and holders that wrote nothing lost their locks.

**Cause.** The allowance counts only what has entered the ledger. What comes before has fixed bounds or none.
Each link read a whole message before the inbox held it back, which was up to 340 MiB in a witness's heap profile. A witness keeps 64 MiB of relays for a key and 256 MiB in all, and a leader keeps 128 MiB of frames.

**What is fixed.** A witness leaves a client's message of over 64 KiB in its socket while those being read would take it beyond four fifths of its memory (`shell/bulk.go`). They always have a thirty-second of it.

- Nothing is dropped or reordered, and a witness with room waits for nothing. Other links' small messages never wait.
- A message counts for a second at most, and none waits for more than two. So senders that stop can delay a large message, but not starve it.
- A key that has nothing being read goes ahead of another's flood.

The witnesses now stay at about 360 MiB in the case. With 200 clients that each write 40 values of 64 KiB they took over 1,000 MiB, and now up to 615 on a loaded host.
Only the processes' own memory was measured, with no control group. The sockets' buffers count in one too.

**What is left.**

- A coordinator still takes up to about 600 MiB in the case.
- A witness that needs over 2 s for the messages that wait reads them all, as before. On a host with ten times more work than cores, witnesses took 540 to 620 MiB. By reading, slow senders do the same.
- The bounds on relays are still fixed, so by reading several keys can fill a small witness with them.
- Writers in such a burst can still lose their locks.

**What failed.**

- Smaller bounds alone (16 MiB of relays for a key, 48 MiB at the leader) left the witnesses at about 800 MiB.
- With the pacing, 16 MiB of relays saved 30 MiB more, but about 75 of 600 calls lost their grants, against 0 to 16 in runs beside them.
- Pacing at the leader too kept it at 390 to 430 MiB. But frames waited for 1 to 2 s each there, with their clients' renewals behind them, and 100 clients lost 5 grants where they had lost none.
- With a wait of at most 1 s, the witnesses fell back into the collapse.
- Dropped on paper: skipping a large relay unread. Whether it is overdue, and so a sign of life, stands at its end.

**Tests.** `TestAFullWitnessLeavesLargeMessagesInTheirSockets`, which fails without the pacing, `TestLargeMessagesTakeOnlyTheMemoryThatIsLeft` and `TestSendersThatHaveStoppedStarveNobody`.
`test/known/burst-of-writes-passes-memory` now watches the coordinators too, and is still expected to fail.

**Cost.** A lock, two timers and a reading of the memory's use for each large message at a witness. On one that is short of memory, a large relay and what follows it on its own link can wait for up to 2 s,
and the witness holds the leader to that write so much later. A client with a lease under 5 s may take that wait for a dead link, and dial again.
