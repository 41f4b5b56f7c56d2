# Under overload almost nothing succeeded (eased, still open)

Found in the project's own runs of `overload` ([overload.md](../overload.md)), and repeated in the simulator when an eased test was put back.

**How it showed.** On thin links, at three times the capacity, no job succeeded. Every holder lost its lock, honest leaders were accused 63 times, and service did not return.

**Causes and fixes,** with the worst 2 s as a share of the capacity:

| change | goodput | locks, accusations, recovery |
|---|---|---|
| none | 0% | all wrong |
| [no resends onto a backlog](relay-storm.md) | 0% | all right from here on |
| also a long round first cuts the window to what is in flight, since 1,024 had never been tried | 3% | |
| instead a floor of 16 in place of 64, which for 16 clients was a queue longer than the deadline | 0%, and 95% two windows later | |
| both | 85% | |
| both, and writes keep their floor of 64: **kept** | 78 to 93% with eight seeds | |

Real processes then showed two faults in that. The window followed the requests in flight down to nothing as one delivery certified them, so it is now cut once, and one pause leaves it at 64 or more.
And witnesses that were short of cores [passed for a longer path](near-witnesses-lost.md). With both mended, eight seeds give 86 to 125% of a capacity that other changes had lowered by a quarter.

**Test.** `TestOverloadKeepsItsGoodputAndEnds`, now a plain assertion of all the targets, and `TestOnePauseDoesNotCloseAWindow`.

**Cost.** After one long round a quiet client's window is small, and a burst then needs some rounds to open it, by a quarter in each.

**Still open.** The scenario `overload` on real processes, at a load average of 30 to 40 on 32 cores, gave 17 and 21% before, and 53 and 80% after. At 70 or more it gave 1 to 24%, before and after.
Such a machine starves the load's generator too. Both before and after, some runs were not normal within 2 s.

A later run of the scenario, on an otherwise idle machine, gave 20%. So other work on the cores is not the whole cause.

## Where the processor time goes

Measured with counters in the clients and the leader, and with profiles. The nodes had 2 cores and the drill 8, on a machine whose load average was 70 to 490. So single figures mean little.

**Writes were delayed, and not shed.** A hurried write waited until the last was answered, and then up to 64 left together. A client had about 25 a round, so nearly all were framed, a round late.
Writes rose from an eighth of what was framed to over a third, each costs about four reads, and up to half of those that were granted ended too late. The simulator's writes were of one byte, which hid this.

| in the simulator, worst 2 s | writes of 400 bytes | of 1,000 | of 1,000, on a third of the bandwidth |
|---|---|---|---|
| before | 4% | 0% | 0% |
| hurried writes keep to their share of the window | 57% | 11% | 18% |
| also the oldest unanswered write counts as their round | 91% | 25% | 17% |
| also skipped writes return only within that share: **kept** | 86% | 62% | 16% |
| also a session counts as crowded for two rounds after a drop: not kept | 85% | 53% | 15% |

A floor of 4 for the window, tried before the second change, did not help. `TestOverloadShedsCostlyWrites` asserts the first column and the last.

**The rest is mostly in the drill's own process.** In the worst seconds the leader's round was 16 to 26 ms and the clients' 100 to 140. The drill collects garbage about once a second, for 100 to 180 ms,
and its windows then close on nodes that have room. With the first change alone, real runs gave 14 to 34%, against 22% in one run before. With few collections, most seconds had 55 to 70% and the worst 41%.
A window that ignores its first long round framed more, but too late: 34%. It was not kept.

**Cost.** An overloaded client's writes now fail at about the rate of its reads. One write can always be in flight, whatever the reads do.

## Too many writes still got through

With writes of 1,000 bytes on links of 500 KB a second, 22% of the capacity succeeded. Expired requests were not the cause: they never leave their client.
Clients framed 140% of the capacity, rounds took 110 to 125 ms, and so most jobs ended just after their 250 ms. Every window was at its floor, and two leaks let writes fill the links by themselves.

- A write's share of the window was rounded up. A tenth of 16 became 2, for each of 16 clients. A window under 64 now rounds down, to no less than one.
- One short round of a write ended the shedding, and let up to 64 writes go. That round now falls by at most an eighth at a time. It is still the writes' own, so slow reads keep no write back.

Each cell has the worst 2 s on four bandwidths, from the given one to 30% more.

| in the simulator | writes of 400 bytes, 700 KB a second | 1,000 bytes, 500 KB | 4,000 bytes, 1 MB |
|---|---|---|---|
| the first release, whose capacity mostly collapses too | 0% | 0%, or next to no capacity | 0%, or next to no capacity |
| before | 78 to 106% | 22 to 37% | 1 to 18% |
| both: **kept** | 120 to 140% | 89 to 131% | 17 to 27% |
| of that, the writes alone, as a share of theirs | 99 to 115% | 64 to 100% | 13 to 16% |
| both, and [smaller batches on full links](crowd-stays-in-step.md) | 117 to 127% | 85 to 130% | 24 to 53% |

Writes of 4,000 bytes are now the expected failure. There even one write for each client and round is nearly all that the links carry, and that one must stay, or a leader could keep writes in their clients.

| also tried | result |
|---|---|
| Hold back whatever has less than 2.5 to 3.5 rounds left | The load came in waves, and writes of 1,000 bytes gained little. |
| A floor of 4 for the window | Only reads were shed: under 50%. |
| Count a write as hurried by the reads' round too | 116 to 139% with 1,000 bytes. But slow reads could then keep writes back. |
| Repeat offers after 200 ms in place of 20 | Repeats are a third of a witness's bytes to the leader. The capacity rose by a third, and the share that succeeded hardly moved. A lost offer must come again within 50 ms. |

**On real processes no gain could be shown.** The nodes had 2 cores and the drill 4, on a shared machine. These runs took turns, at a load average of 34 to 86 on 32 cores:

| | capacity, thousands | worst 2 s | normal after |
|---|---|---|---|
| the first release | 27, 32, 32, 26 | 1, 53, 50, 0% | 1.5, 0.5, 0.5, 3 s |
| before | 20, 18, 22, 16 | 74, 30, 15, 23% | 0, 0, 0.5, 1 s |
| after, with smaller batches and other changes | 31, 30, 20, 19 | 58, 27, 37, 1% | 5.5, 3, 0, 3.5 s |

Six pairs with and without the two changes, at load averages of 82 to 337, gave 0 to 13% and 0 to 60%, and eleven of the twelve runs needed 4 s or more.
In the simulator, with slow witnesses too, no job fails later than half a second after the surge, with them or without.

On a quiet 32-core machine, in turn, the changes made no difference either way. So what limits real processes is not what limits the simulator's thin links.

| | capacity, thousands | worst 2 s | normal after |
|---|---|---|---|
| before (868a4a3) | 42, 47, 56, 51 | 58, 63, 40, 49% | 0.5, 0.5, 0.5, 3.5 s |
| after (9b48336) | 51, 54, 51, 55 | 59, 37, 62, 49% | 0.5, 0.5, 0.5, 0 s |

**Cost.** After a slow spell, a crowded client sheds hurried writes for a few of their rounds more.

## Once frames were cheap

With [frames by name](../thin-links.md) the simulator's capacity rose so far that three times the measured figure was no overload on some links. We thinned those, and added deadlines of 2 s.
Cells give the worst 2 s as a share of the capacity, and after it the writes as a share of theirs. Each row adds to the one before, and is one seed.

| change | writes of 4,000 bytes, 250 ms | the same, 2 s | 16,000 bytes, 2 s |
|---|---|---|---|
| frames by name | 50%, 63% | 21%, 61% | 5%, 47% |
| commits of long values wait for credit | 269%, 7% | 269%, 68% | 269%, 36% |
| a request for an exclusive lock takes the credit of a usual commit, and waiting commits go first: **kept** | 166%, 106% | 182%, 136% | 259%, 139% |

The second row would have passed the test, and was no cure. Every read succeeded because hardly any write did: locks were granted as before, and their commits then waited past the deadline.
The test now demands 70% of the writes too. With the kept rules, twelve seeds each of 4,000 and 16,000 bytes gave 154 to 235% at 250 ms, and 84 to 117% of the writes.

Short values still failed, at 7 to 74% on links of 150 to 300 KB a second. One client's trace showed why. An answer opened its window, and it sent the next requests at once.
The releases of the grants in that answer came a moment later, and waited up to 25 ms for a frame of their own. So each round had two frames, whose fixed bytes filled the links and closed the windows to their floor.

| five loads with short values, two seeds each, 250 ms | worst 2 s |
|---|---|
| allow 85 ms of queue in place of 55 | 5 to 300% |
| a crowded client with long rounds waits 2 ms after an answer: **kept** | 134 to 202% |
| also at most two frames of requests in a round | 124 to 279% |
| the wait, and 75 ms of queue | 102 to 282% |

The wait comes once for each frame, so a leader cannot prolong it with further answers.
Figures over 100% mean that the capacity, which 1,000 patient workers measure, is less than full frames can carry, or that the cheap reads are served more than the writes.

A second reader measured the capacity with 3,000 or 4,000 workers, which gave up to twice as much. Five of the test's loads were tried at three times that, and kept 105 to 195%, with 78% or more of the writes.
A load between them still fails. Writes of 1,000 bytes on 150 KB a second kept 58, 128 and 154% in three seeds, against 0 to 5% before. Measured by 2,000 workers, the first kept 27%. `TestOverloadOnVeryThinLinks` has that case.

### On real processes

On a quiet host the scenario `overload` then gave 44% in its worst 2 s. Its first second had 13%, and the other half seconds 57 to 108%.
The simulator had hidden that, because it measures the capacity with the same clients, which narrows their windows. With fresh clients it showed the same hole, and a trace its cause.
Overloaded witnesses answer greetings slowly. The client took that for a longer path, and threw its window open from 97 to 855, just as it had closed far enough.

The drill also measures itself. All 16 clients share one process, which with deadlines of 2 s has several hundred thousand goroutines. It could offer only 2.4 times the capacity, and 9% succeeded.
In a profile on a busy machine the sessions' loops had about a tenth of its time. So we also ran the same jobs with each client in a process of its own, without the drill's checks.
Cells give the worst 2 s. The real ones are single runs, and the commit "Try five rules against overload, with clients in processes of their own" has the code.

| change | simulator, fresh clients, six seeds | own processes, 250 ms | own processes, 2 s |
|---|---|---|---|
| none | 42 to 92% | 30% | |
| A: a client that is shedding requests does not reopen its window: **kept** | 71 to 92% | 124% | 87% |
| a first window of 256 in place of 1,024; on real processes with A | 66 to 87% | 121% | |
| A, and few reads while the oldest frame is half late | 68 to 85% | | |
| A, and a request yields to newer ones after a quarter of its time | | | 86% |
| that, and writes keep to their share whenever reads are being shed | | | 102% |

Other work took cores from that host while it measured the capacity, at 69,000 jobs a second. The drill had measured 72,000 to 85,000 there, so the real columns may be a fifth too high. No lock was lost.

With deadlines of 2 s, writes succeed at 2.4 times their capacity and crowd out the reads. The last row evens that out. It was not kept, since a leader could then keep writes in their clients by answering a little late.
The bug stays open, because the scenarios have not been seen to pass. With A and two of the rejected rules, `overload` gave 30%, and with A and one of them `overload-patient` gave 2%.

## Refusing calls

**Two causes.** A call that could not finish kept its goroutine until its deadline. With deadlines of 2 s the drill had 200,000 to 300,000, and their stacks, timers and collections took its cores.
On thin links, the leader's links to the witnesses were full of frames with no request for an exclusive lock. Their clients relayed those anyway, a moment later, with the next write.

**Changes.** A session [refuses](../../docs/client.md) what it cannot finish, if possible on the caller's goroutine. A refusal takes a round, or thousands of loops would spin on it. A saturated writer relays each frame at once, and tells the leader.

| simulator, 1,000 bytes on 150 KB a second | capacity | worst 2 s | an honest leader accused |
|---|---|---|---|
| before, 7 seeds | 839 to 1,755 | 20 to 109% | in 2 |
| after, 12 seeds | 6,641 to 10,659 | 103 to 162% | in none |

The old test stopped at its first collapse, and so never reached the seeds with an accusation.

| real processes, worst 2 s | deadlines of 250 ms | of 2 s | goroutines with 2 s |
|---|---|---|---|
| before, on 6 cores | 26, 58% | 1, 17, 17%; 12 locks lost in the first | up to 316,000 |
| before, on 8 | | 24% | up to 207,000 |
| after, on 8 | 63, 46% | 31, 75, 25%; no lock lost | up to 103,000 and 37,000 in the first two |

The load average was 10 to 220 on 32 cores, so single runs say little. **The bug stays open, since the scenarios still miss.** Earlier forms of the change gave 47 to 83% on 6 cores.

| also tried | result |
|---|---|
| Refuse only in the session's turn | 43% with either deadline. |
| Refuse whenever rounds are long | After an outage it refused calls that had time enough. So a call is refused only once others with as much time have given up, or the process has very many. |
| One frame a round | Seeds fell into a good state or a bad one, from 43 to 284%. |
| Relay only the frames with commits | 68 to 107% with short values, against 122 to 208%. |
| Go on refusing while one frame is overdue | 43%, beside the run with 75%. |

**A fault of the change.** The scenario `slow-witness` then failed in 2 of 40 runs, at 1,000 grants a second. A few of its calls have only 8 ms. One gave up unsent in a slow round, and so another was refused.
Calls with under 50 ms are now never refused. A limit of one round would not do, since rounds were short again by then.

**Tests.** `TestOverloadOnVeryThinLinks`, `TestWhichCallsASaturatedSessionAdmits` and `TestNoCallIsRefusedForAnOutageThatItOutlasts`.

**Cost.** A call can fail before its deadline. A process with over 16,384 calls unsent can be refused some that would have finished. A saturated writer sends more of its frames to every witness.

An outage that outlasted the deadlines also [started refusals](outage-starts-refusals.md), under a light load. With 1,000 mixed calls a second on two shards, deadlines of 1 s and all witnesses paused for 1.5 s, about 880 of 4,000 calls were refused.
In four such pauses 2,543 to 2,578 succeeded, against 2,842 to 2,933 before the change. Ignoring the calls that give up after waiting in an outage did not help: 2,504 to 2,893 succeeded.

## A door that stays shut

[The journal](../overload-door.md) has that change. Ten times the peak no longer collapses. **The bug stays open,** since the two scenarios still missed 70% in three runs of six.

## Locks

The scenarios also [overload their 5,000 records](../overload-of-locks.md). A steady overload of locks no longer collapses in the simulator: `TestAnOverloadOfLocksKeepsItsGoodput`. **The bug stays open,** since one that begins with a stall still does for 2 to 4 s.

## The first half second, and the scenario's own stall

[Refusals begin sooner, and fewer writes pass reads.](../overload-first-moments.md) That page also shows that the collapse of `overload-patient` is a stall of its own process. **The bug stays open,** since a program's process can stall so too.
