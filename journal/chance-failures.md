# Tests that failed by chance

## The problem

A CI run failed because a stopped local cluster could not start again: another test's new cluster had taken one of its ports. An
`e2e` test had also failed once under load, and its output was lost. One such failure blocks every change, so we looked for the rest.

We read the tests that use processes, sockets or the real clock, and ran their packages about 300 times in all, with and without the race
detector. Several ran at once on one to three cores, which left a package as little as a third of a core. Every failure's output was kept.

## The port

| cure | result |
|---|---|
| Hold the UDP port of the same number | The claim lasted only as long as the process that made the cluster, so a stopped cluster had none. It stays for macOS. |
| Give each cluster one of 16 million loopback addresses (b9f739c) | Chosen. Nothing needs to be held. |

Tests in `shell` and `follow` also free a port and take it again. In a network namespace with 1,000 ports and eight test processes,
`TestLinkReturnsWithItsServer` failed 6 times in 600 on 127.0.0.1, and never on its own address (9ca8c23).

## What else was found

| seen | cause | cure |
|---|---|---|
| `run` exited with "the lock was lost before the command started", in four transcripts | **The product.** The guard went by the oldest deadline in its pipe, though renewals waited behind it. A guard that was slow to start, or kept from running, stopped a command whose lock was sound. | It reads all that waits before it looks at the deadline (9a3d078). |
| The test of cuts and restores ran out of time, and the drill's evidence took over 2 s | An idle cluster of seven nodes takes half a core. The two that `e2e` shares ran throughout, even beside the scenarios, which use neither. | They run only while a test uses them (5f6ebfe). `TestDrillLies` ran alone for a while, which proved needless. On two cores the first test fell from 21 s to 6, of 45 allowed. |
| `audit --reply-time 1ns` found a commit on time | The test. While an earlier batch awaits its certificate, all of a request's delay can be excused. | A commit is late unless the provider's share is zero, and some commit must be late (c466a57). |
| The browser test panicked | The test. It took the leader from one status, which names none during a change. | Whoever leads is told to cheat, until there is a proof (69b815e). |
| The dashboard never said that there was no evidence | Probably a report against a starved, honest leader; the page was not kept. | The test looks before it starts the load. |
| After that change the browser test failed 19 times in 24, on a fast machine only | The test. It followed the first of the hottest records, from a list up to 5 s old and so from before the load. | It waits for the loaded record to head the list, and prints the page when it fails. |
| On two busy cores, `TestDrillLies` got no evidence at all of `fork-at-failover` | Not reproduced in 24 runs. Probably the liar: it died 10 ms after its fork, perhaps before a starved link had written it. Reading also found a hole in **the product**: a fork that reached only workers was never proved. | A change to the liar's wait (ef4d04b) was undone, since it eased the test on a guess. Witnesses compare the headers that workers show them (`TestForkThatOnlyWorkersSeeIsProved`). |
| The agent called a commit aborted, not unknown | The test. Its lease of 2 s ran out while `curl` started. | That commit has a long lease (f8a1a02). |
| A paused coordinator stopped by itself, and its pid file was gone | We first blamed a restart. It had got SIGHUP and SIGCONT. The command of another test's `run` was the only member of the tests' process group with a parent elsewhere in the session, so its end orphaned the group. A paused `sleep` beside `run x -- true` dies the same way under `setsid`, and not without. | Nodes that tests start have groups of their own, as under `up`. `run`'s guard has since [left the session](signals.md#the-gate). |
| `FuzzCarried` said that a forged parcel passes | The fuzzer's cache. An hour earlier the same fixed keys had really certified that parcel, in a batch of other content. | CI fuzzes from an empty cache. |
| The longest stall was not listed first | The test. It waited for the stall in one listing and checked the next, which came from a witness that had not yet timed it. | One listing must show both. |
| A mutant's run died of concurrent map writes | The test. `newWorld` makes a subtest parallel, so the count of a calm shard's messages was compared, as 0 with 0, before either had run. | It compares after both, and refuses 0. |
| A mutant was no longer caught | Its catch rested on a forged frame happening to share a batch with the real one. | A test pauses the leader until it has both. |

## The simulator under the race detector

| in the race run, on 32 cores from a cold cache | commit | result |
|---|---|---|
| everything | 7ed33eb | CI took 11.6 minutes: `sim` 262 s, and `liar` 102. |
| not `sim`, `scenarios` or `liar` | 0281eef | 9.6 minutes, but we were wrong that the simulator has one goroutine: the ledger hashes on others. |
| everything, with more of `sim` in parallel | 2baaf3d | We expected it to be quicker. `sim` was still running after 325 s, with 16 GB. |
| all but `sim` | f403519 | Chosen, and not timed as a whole. `liar` takes the simulator to those goroutines, and `sim` runs in full without the detector. |
| `liar` and `ledger` last, beside the random runs, and `liar` only with 16 cores | 3815fc9 | Chosen since. `liar` had grown to 350 s on a busy machine, and ran beside tests with real clocks. |

## Two cores

| seen | cure |
|---|---|
| The scenario `stampede` used both cores for a minute, lost 390 locks and never had its 2,000 clients open. With 8 cores it passed. It failed once on 32, beside two other scenarios and at a load of about 200. | It runs alone, and only with 8 cores. What 2,000 clients cost on two was not profiled. |
| With four packages at once under the race detector, a wide `Get` failed after 45 s. Alone it takes 4. | CI gives each package two cores. |

## What is left

A client that cannot run for most of its lease loses it, as [it should](starved-holder.md). So tests that hold leases on the real clock still fail on a
machine that is overloaded several times over. The nearest to that edge are the two tests of mass expiry, whose 6,000 requests and
redials share one process under the race detector. One failed on two cores that a compiler was also using. Their workload and lease are unchanged.

An idle node's cost is spread over its timers: gossip and offers every 20 ms, a synced batch every 50. Failover's speed rests on those, so they stay.

## Wrong guesses

- We expected a refused client to miss the TLS alert now and then, behind a reset. It did not in 1,500 runs.
- We expected a node that is started just after `kill -9` to find its key still locked. It already waits 2 s for that.

## Evidence that took 3.01 seconds

`drill lies` failed now and then, with any cheat, and always by the same figure. It was twice put down to load, but load does not give one figure: 3 s is the time-out
of a question to a witness. A witness dropped its answer if its log was truncated while it read, and a conviction brings the new epoch that truncates it.
The evidence was there in time, and the question hung. A client's request is now served again.

## A second hunt

CI failed again: the browser test followed an "Earlier" link, which exists only if enough tickets came before the cheat. We ran every package that has a real clock
some thousands of times in all on 14 machines of 8 cores, up to four at once. Load alone found little. What found most was **holding up one process**: a tracer stopped
each for 20 to 600 ms about every 4 s. SIGSTOP would not do, since its SIGCONT wakes the nodes that tests pause. The tracer sometimes kept a dead node from being reaped, which hung a few runs.

| seen | cause | cure |
|---|---|---|
| No "Earlier" link | The test. It also counted on the jumped ticket being older than the cheat's batch, and on only one coordinator being told to cheat. | It fills two pages first, and queues a writer and a reader by hand (fd27973). |
| By reading: figures under "Not serving" | **The product.** A page read the status twice. | It reads it once (76103ed). |
| The outage test saw figures | The test. A card can name the outage a second before the banner. | It waits for the banner (9fbfe08). |
| `drill lies`: "found no chance to cheat", in 10 of 45 runs under the tracer | **The drill.** A pause cost the leader its place before it had lied. | The orders pass to the successor (856be6d). |
| `drill lies`: no proof of `fork-at-failover`, once even without the tracer | In part **the liar**, as we had guessed above. In the logs its link went down before anything came: its 10 ms probably had passed while it was not running. | It waits ten times for 1 ms. Under the tracer, failures went from 5 in 900 runs to 1 in 1,480, in which the liar had been replaced already. |
| `stampede` failed a few calls, in 2 of 113 runs | The scenario. We first blamed 8 cores, but the machine was keeping up. A doomed job keeps its place at a cold record while it waits for holds of 7 s, and the crowd's calls have 10. That is from reading, not from a trace. | The crowd has records of its own (6284b4f). 117 runs then passed. |
| The example worker was done before it was struck | The test. | Jobs are held back until then (f8d800d). |
| The audit counted fewer late calls than their callers, in 2 of about 80 runs | The test, and c83f5ab had not cured it. A goroutine can wait 200 ms for a core after its grant while a ticker beside it runs. | The lower bound is the calls that the leader's pause alone held for 300 ms (b20135f). |
| A trapped interrupt was lost | bash, by itself, in 6 of 48,000 tries. dash lost none in 61,000. | The command is `sh`. |
| Tests hung when started with `&` | SIGINT stays ignored. | CI resets every signal. |
| The simulator was killed for memory | `GOGC=400` took 2 GB for each core and each of five runs. 100 seeds took 53 s of CPU with it, and 54 without. | Removed (19edadb). |

The simulator gave the same counts for 800 seeds on two machines with 8 and 13 threads. Each fuzzer ran about six times from an empty cache, with five times CI's count, and found nothing.

### CI's stages

| order | on 32 cores |
|---|---|
| In series, with every test both under the race detector and in `go test ./...` | 12:40 with warm caches. The second run put real clocks beside every heavy package. |
| All that only computes at once, then real clocks in three lanes (f8d800d) | 8:35 from cold caches, but over 200 threads waited for a core when the lanes began. |
| Two lanes, four transcripts at a time, and the scenarios beside the clients' tests (fad6f8b) | 8:43 from cold caches, of which 4:49 compute. Chosen. On two cores its forerunner took 27 minutes. |

### A second reading of eased tests

- f3ef797 let values take 1.3 times their size. The first limit of 1.2 was right: each emptied size class kept a page. They now take 1.07, not 1.22 (1f77d8e).
- 95fadd4 lets lost questions about orphans be restated in four steps, not one. That is the design's price for a measured gain, and the test still demands one question for each orphan and no other wait.
- 12f9025 only lets a witness ask for an epoch, which is always safe, and keeps the back-off. be6d027 serves a request again past the check for loading, which cannot matter, since loading never begins again.
- 5e5075e weakened a promise in place of a fix. c3fa845 has since closed that gap.

## The fork that left no proof

`fork-at-failover` had left no proof in 5 of 1,880 runs with 12 to 14 clusters on 8 cores, and in one of them a worker had its receipt. It was a hole in **the product**.
In the simulator we let each of the two histories leave the liar by one way only: to witnesses or to workers, at once or after the failover, with or without the loss of echoes
and of what workers first show. **30 of those 32 cases left no proof.** The two that passed were the two that we had tests for. We have no traces of the five runs, so we cannot say which case each was.

| gap | cure |
|---|---|
| A witness kept one header for each index, so the next epoch's batch pushed out the void one. | It moves to a second ring, in which epochs do not collide. |
| A batch that came after its epoch was compared, but neither kept nor passed on. | It is kept and shown to the peers, as are the batches that are pending when an epoch ends. |
| A worker's header was thrown away if it came before its rival, and later batches were never compared with workers' headers. | Every header is compared with both rings. |
| A worker showed only its first receipt, and none that came after its session had moved on. | It shows each that no certificate confirms. |
| It showed a header once, and a busy witness passes over a client's message. | It repeats it until f+1 have answered, by the mechanism that hands over evidence. |

All 32 are now proved within 2 s of the last arrival. A witness holds the headers in memory, 1,024 in each ring, and passes one on only once. So a fork can still
go unproved if its halves arrive very far apart, or the witnesses restart or lose their links in between.

### A lie that is sent is not always told

This was [taken back](eased-tests.md): a cheat is played once.

A batch that comes after its epoch is void, and no witness can replay it on a ledger that has moved on. And a liar that dies may take its last messages with it.
The drill took the liar's word that it had lied. Telling every unproved lie again would have hidden the hole above, so the liar now sends each witness a question behind its lie.
The lie is told once f+1 answer in its epoch with no other complaint, or in any epoch for a fork, and only then does the liar stage its crash. Without evidence, a told lie fails the drill,
and an untold one is played again on a new cluster, three times at most.

We held five cheats back for 590 to 680 ms, in steps of 3, across the moment at which their leader is replaced. All 58 that counted as told were proved, and 50 of the other 92.
With real processes, a liar that was altered to lose its first fork was played again and caught, and one that claimed to have told it failed the drill. The real cheat was caught in 135 of 135 runs on four overloaded cores,
which is too few to show a change from 5 in 1,880.

A cheat that only holds things back counts as told if it still leads after 2 s. A censor never does, so only the simulator would notice its evidence going missing now and then.

## Mass expiry

The two tests lost their healthy holder in 1 of about 90 overloaded runs. We found no fault in the product. In the simulator the heir of 3,000 locks keeps its own through a pause of half its lease, at three
moments, while every job of a server takes up to 50 ms. With the race detector, on four cores shared by up to eight clusters, the test's own clients lost 8 grants and a holder in another process lost none.
So the holder with the default lease is now in another process, and the heirs' client has a long lease there and the default in the simulator. Under that load the tests still fail: the doomed clients starve, or 45 s run out.

## A third reading of eased tests

| change | finding |
|---|---|
| `operate` | Eased: its pattern for an age in seconds had come to match `5ms`. It takes seconds and minutes only. |
| `revoke`, `TestSignals`, the browser's cheat | They assert all that they did. |
| The dashboard's outage | It waits for the banner, which is what its old words were meant to match. |
| The audit's lower bound | It leaves out calls that were late for another cause than the pause, which the test does not stage. |
| The TypeScript worker | The blow could now find an idle worker, but only if the test falls over 100 jobs behind it. Left. |
| The stampede's crowd | Its checks are the same, but it no longer queues behind the other load. Any shared record brings back a chain of waits that ends at a slow holder. Left. |

## Eleven browsers at once

Two of the dashboard's tests failed together on 13 cores, beside three drills: their holders had lost their locks, and reads took about 280 ms. Each such test runs a cluster and a browser, and all eleven ran at once.
On 4 cores, four at a time, reads were as slow and one failed again. Its search had got no answer about a record in time, and so kept that record's card, as it should. With all eleven there, one failed and no other finished.
So they starve each other. They now run four at a time, with the same limits.

## An audit that counted 19 too few

`TestTheAuditCountsWhatWorkersSawOfAPausedLeader` failed once, with eight clusters on seven cores of a busy machine. Callers saw 1,525 calls that were far too late, and the audit counted 1,506.
It then passed 20 runs on free cores, and 12 on one core beside three busy loops. Pausing the test's own process for 450 ms at a time failed it in the same way, in two runs of six.
So the likely cause is a stall of the worker, whose time the audit rightly takes off. The test is unchanged.
