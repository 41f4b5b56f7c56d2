# large-reads-kill-every-witness

**Found** from the journal, and then shown on real nodes of 400 MiB. Forty reads of 16 MiB at once killed every witness, and again at each start.

**Cause.** Limits were fixed, and for each key. Nothing tied them to the nodes' memory, or added them up.

**Fix,** under rules 2. Each witness states an *allowance* in a room notice, and the ledger goes by the least. `ledger/allowance.go` splits it into pools: requests, sessions, remembered commits, reservations and idle names. A leader that ignores the notices is replaced, as for fullness.

- A request counts its tickets, names, unread parts, the values that it awaits, and its undo until a certificate comes. It is refused before it draws a ticket.
- An undo keeps replaced values, and a deletion takes two bytes, so one frame could copy the whole shard. Long values are kept by reference, and a short one counts while it is held exclusively (`TestDeletingEverythingAtOnceStaysWithinTheAllowance`).
- The pools are apart because a transfer reserves and decides while it holds locks. In one pool their waiters could take the room that it needs.
- A key may take seven times what is still free, as switches share a buffer between ports. Fixed shares would waste most of it, since most deployments have one key for all workers.
- The last request may pass its pool, so the largest `Get` still runs on a small node. Other keys' small requests go on meanwhile.
- The second pass checks no limit as it goes, so it runs only if its worst case fits.
- Values that grow while readers wait cannot be refused. Far over the pool, sessions are dropped.

**Decided against.** Counting the disk: one witness with a full disk would then shut out new sessions. A quorum's value in place of the least: it would let the smaller witnesses die, and the least needs no agreement.

**What failed.** At first a key with little in use was never dropped. `values that grow while reads wait`, with 500 keys, kept 219 MiB against 63.

**Tests.** `TestAnyNumberOfKeysStaysWithinTheAllowance` measures the heap under eight loads. `TestAllowancesActAlikeAfterUndoAndAfterLoading`, `TestAllowancesEnterTheLogWhateverTheLeaderWants`, `TestAKeyThatFillsTheAllowanceStopsNoOther`, `TestASmallNodeHasRoomFor5000Waiters`, and the simulator's tight runs.

**Cost.** A few additions for each request. On small nodes requests wait sooner, more batches run on one core, and a key has fewer sessions. The room notice has a new form, which released verifiers refuse as malformed. Long values are counted for each reader although nodes share them, since a checkpoint does not.

**Not covered.** The queues between nodes have fixed bounds of their own: 128 MiB of frames at a leader, and 64 MiB of batches at a witness. They are not replicated, so they cannot kill a node again at its next start.
