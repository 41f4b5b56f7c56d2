# A review by a reader who wrote none of it

The review read the worker's path line by line (the root, span, session, verify, lock, wire, codec, merkle, sig), then
shell, cluster, store, ledger, coordinator, replica, local, guard, follow, inspect, agent and most of witness. It did not
read sim, liar, drill, bench, demo, models, peers, or most of cli, evidence, audit, dataset and dashboard, except where a tool pointed.

## Bugs

None gives a wrong value or a false "nothing was written". All but the last two are ways for a coordinator to use up a client.
The simulator missed them because work takes no time or memory there, and its liars tell one lie at a time.

| found | mend | commit |
|---|---|---|
| A 10-byte outcome was parsed into a 350-byte item: 200 times the input, with regrowth. | Outcomes stay encoded. The worst of three hostile shapes is 12.2 times. | 94bdfcc, 5e6cd6e |
| A list of empty parts cost about 30 times its input. | Its room is made once. The fuzz bounds fell from 256 and 40 to 16. | 9060c96 |
| Grants share one copy of a value, but each hashed it again, before any signature check. 32 MiB and 50,000 grants make 1.6 TB. Witnesses run the same check on evidence. | It is hashed once. The test ran into a 5 s timeout before. | ace04cc |
| For a caller already waiting on `Lost`, only the session's loop closed it. A coordinator can keep that loop busy for longer than the margin, so the holder heard after the next had been granted. | A grant whose `Lost` has been asked for has its own timer. | 4ab1136 |
| Each unsigned claim of a new epoch made a frame and resent all others: 1,000 claims, 1,001 frames, until no appeal would fit a message. | Eight between two appeals. | f363716 |
| A coordinator's false index replaced the witnesses', so each new session was refused like the last. | It replaces none. | f363716 |
| 128 open receipts of up to 64 MiB each. | 32 MiB and one more. | f363716 |
| Keys, the cluster file, a witness's stamp, exports, evidence and a restored directory were not followed by a sync of their directory. No test cuts the power here. | Package `durable`, which also replaces two copies. | 9dd2298 |
| Clusters made together drew ports at random, before any had bound them. Two of eight runs of e2e under -race failed so, one in `drill lies`. A third failed, and its output was not kept. | A process counts up from one random port. Three more runs passed. | d7bc940 |

The first version of the first mend hashed entries in a second pass, which encoded them again. `BenchmarkDelivery` (100
grants, medians of 6 to 8 alternating runs) went from 41.0 to 42.9 µs. Hashing them as they are read gives 41.9, with the
check for a shared value: 9 ns a grant. Decoding items on demand was not built, since it would decode each three times.

A proof's size is now a formula in docs/design.md, with a test. A late delivery adds hops without a useful bound.

## Against what the code relies on

| relied on | read | result |
|---|---|---|
| renameio | its source | It syncs the file and not the directory: mended, above. |
| curve25519-voi | the options, batch verifier and cache in its source | Agrees. A bad key still takes its place in a batch, a failed batch is checked one by one under the same cofactored rule, and the cache has a lock. |
| fdatasync, sync_file_range, rename, flock | the store, against fsync(2), sync_file_range(2), rename(2) and flock(2) | Agrees. A failed flush stops the store, which matters because that call consumes the error. O_DIRECT is not used. |
| crypto/tls | the configuration, against its comments and handshake code | Agrees. `VerifyConnection` runs on every handshake, tickets are off, and nothing expires by design. |
| clocks across suspend | every wait for a lease, against package time and clock_gettime(2) | Agrees: CLOCK_BOOTTIME, and no timer longer than 500 ms. |
| Pdeathsig | both uses, against package syscall | Agrees: the starting thread is locked. It does not survive a set-user-id command, which leaves the guard's own kill. |
| madvise | hugepage, against madvise(2) | With pages over 8 KiB the address may be unaligned, and the advice is refused. That costs only speed. |
| the memory model | grant.go, spread, the lanes | No race found. Lanes and operations write different fields of a claim, and atomics order the hand-over. |

## Design

The nine packages have 5,743 lines, 4,369 without comments and blanks. A worker also trusts shell's clock and TLS, and
cluster: 2,100 more. That is not an hour's reading. The 1,069 lines that docs/design.md then named are; the second review found that list too short.

- The client imported the ledger for one constant (f9b7e13). It now links no server package.
- Written more than once, and now once: asking a witness (three times, 11a0d59), reading a frame's operations (four) and
  telling a Once id (seven, c59d182), which ticket blocks a request (three, e8661c5).
- Removed: the disk benchmarks of the ways that lost (09823c2), a repeated branch in `VerifyEach`, `Session.Trusted`,
  `Cluster.Dir`, and unused parameters.
- Nearly all of the 107 pairs that a search for repeated lines gave were imports and error lists. The real twins above
  had different words and shapes. `deadcode` found one dead method and missed another; counting each exported name's uses found no more.

## Left

- With MACs (be228d9), a coordinator and any enrolled key together can have a frame with a false signature certified.
  `follow.Replay` then stops at that batch. This is from reading, and was not run.
- A client does not hang up on a coordinator whose deliveries keep failing. Each costs it time in proportion, and its appeals wait meanwhile.
- wire imports spread, only for `SignDeliveries`, which is the coordinator's work.
- The marker's identity is spelt in node and again in drill. Six test packages have the same five-line `TestMain`.
- Two processes that make local clusters at the same moment can still choose the same port.

# A second review: the manual, and the rest of the code

It read liar, demo, cli, evidence, audit, dataset, dashboard, agent, follow, history, archive, backup, inspect, guard, bench,
the top directories of sim and drill, and the worker's path again. It did not read drill/history, drill/load or evidence/gather.

## Bugs and unsafe defaults

Several of these had a note in the manual or the output where they needed a refusal.

| found | how | mend | commit |
|---|---|---|---|
| A restore with a new owner's directory signed incarnation 1 a second time, so tokens would repeat. | run | It demands `--above`. | 09c055f |
| A coordinator revoked after the backup came back with the restore, and a revoked client could be enrolled again. | run | The owner keeps its orders. One that was signed and never submitted counts too, and the message says so. | 09c055f |
| The agent took a `Watch` that reached its gRPC deadline for a dead caller, and freed its locks within the promised time: two holders. | read, then a failing test | A `Watch` with a deadline releases nothing. | f584654 |
| One forged frame in an archive suppressed the text report on the provider's delays. The audit's unit had nowhere to save the proof. | read | The fault no longer counts as the pass failing; the unit has a working directory. | 2e1ae75 |
| Every user of the dashboard's machine could download evidence, which holds values. | the manual said so | A secret in the path. A cookie would go to every port of the host. | 9b92312 |
| `account,name,balance` loaded customers' names as records. `a,1,234.50,7,` in an export loaded as 1. | read | Both are refused. | 904c9a2 |
| A row of totals and a blank cell were loaded, and import cannot overwrite. | 49 variants of one CSV file | Refused, except in an export. | 48b2ab8 |
| A step of any client's wall clock made writers report an honest leader. | separate-machines.md | A report claims no more than the writer's monotonic clock has seen pass. A wrong clock and a slow round together can still cause one. | 4fd26a5 |
| `bench` exited 0 after a local node had died. | read | It fails. | 012f651 |
| The port that Prometheus scrapes also served CPU profiles and traces to anybody. | read | Only to loopback. | |

Variants of a JSON Lines file (23), a workload (45) and a cluster file (43) showed no misreading, and each refusal named its cause.

## The manual

Every command was run from a fresh clone, but for those below. deploy.md ran in a private mount namespace, on loopback
addresses, with `setpriv` for `sudo`. Three examples failed: a site could not read the backup as the service's user, the
agent's raced its start, and evidence.md verified a proof that an honest cluster does not have. The README's Go dropped its
errors, and nothing said how to set up the audit's unit.

- Not run: `systemctl` (the units pass `systemd-analyze verify`, and their commands ran by hand), `ssh -L`, the mutants, `.ci/run`.
- Cut down: `harborline`, `peak`, `growth` (one part), the peers, the drills' rates and lengths, 24 seeds for 1,000, one run of the agent's benchmark.

## Design

- One word each: a grant's **predecessor** (e1c946f), a query's **response** (e350c63), and a ticket that is **passed over**,
  since `overtaken` is a report (5163213). No signed byte changed. The ledger still calls a checkpoint in the making a snapshot,
  and audit, bench and the drills each print a report in the plain sense.
- The dashboard had its own copy of how to find the bad grant or the swapped frames in a proof (3237638). Quoting a name and
  opening an input were written twice (e367e31). Sharing the first made the page quote inner spaces, which only the browser test saw.
- `deadcode` finds only `WithEvidenceDir`, which is public. No test in these packages lacks an assertion.
- docs/trust.md replaces the list of 1,069 lines. That left out where a lease's start is recorded, what decides
  `ErrUnknownOutcome`, and the `Once` check. The decisions are 1,500 lines and rest on 2,500 more, so **an hour for all that a worker
  trusts is missed**. 470 of those lines are curve arithmetic and paired hashing that were added for speed.

## Left

- A timeline at 3 million records takes 8.5 to 12.4 s and 2.3 GiB (three requests, at 40,000 grants a second, on 12 busy cores).
  One record's entries follow only from the whole shard: sessions, expiry and back-pressure tie the records together, and values
  cannot be dropped because their sizes feed back-pressure. Starting from the newest checkpoint would save time and show little
  of a quiet record. The real mend is an index by record at the witnesses, which would be their word and no proof.
- `backup` and `export` look for an existing file when they start, so of two that run at once under one name the later wins.

# A third review: the worker's path again, and detours, loans and divided checks

Each fault had a failing test before its mend. None gave a wrong value or a false "nothing was written".

| found | mend | test |
|---|---|---|
| Nothing bounded a session's open tickets. A worker that leaked grants and died left one part, and so one item of a checkpoint, of any size. By the limits in the code, past 64 MiB no node could refill, and past 256 MiB every witness would stop. | 100,000 tickets, and a long part is saved in pieces. | `TestSessionThatNeverReleasesIsRefusedUntilItDoes`, `TestLongPartIsSavedInShortChunks` |
| A transfer that waited on a later shard through ten minutes cut off asked for its home again while it held the pin. It deadlocked for good with another. | It ends with `ErrLost`. | `TestTransferWhoseSessionsAreForgottenDeadlocksWithNobody` |
| In an outage, a client kept every call that had timed out unsent. | Each appeal drops them. | `TestCallsThatEndInAnOutageTakeNoMemory` |
| A batch took 1 MiB of detoured frames, earliest first. One worker's burst kept another frame waiting, and an honest leader was deposed in 0.2 s. | Witnesses hold only what one batch can take. That also ends a cheat's gain from padding batches. | `TestOneWorkersLargeDetoursCostAnHonestLeaderNothing` |
| One clock 230 ms fast, and 250 ms from leader to witnesses, gave 37 epochs in 20 s and a third of the commits. | A coordinator's allowance doubles each time that it loses the lead so: 2 epochs. | `TestAFastClockAndASlowLeaderCauseNoStormOfEpochs` |
| A leader that took a loan from every witness and stopped left none for its successor. | The awaited leader's loan replaces it. | `TestLeaderThatSitsOnItsLoansKeepsNoneFromTheNext` |

`Commit` after `Close` gave `ErrLost`, which says to try again, and now gives `ErrClosed`. That one was found by reading.

A witness cannot tell a fast clock behind a slow link from a favoured client behind a feigned one. Demanding two sessions that get
ahead was dropped on paper: two wrong clocks would still make a storm, and a cheat could favour one client without limit.

Reading found no fault in Once ids, in what decides `ErrUnknownOutcome`, in the division of signature checks, or in asking ahead for log.
A loan is a snapshot at the last certified batch, and only coordinators load one.

The bounds on one key, and on values that grow under a waiter, came after this review: [bounds.md](bounds.md).

## Left

- A transfer keeps its locks on healthy shards for as long as it waits, with a receipt, on a shard that is down or out of its reach.
- A run of frames over a witness's share of 2 MiB takes no detour, so the delay of large commits is bounded only by appeals.
