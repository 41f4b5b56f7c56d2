# Telling a pause from a queue, and a backlog from an overload

## Problem

A study of 0.5.0 on real processes found two failures that [the earlier work](overload.md) had left.
At 3 and 10 times the peak, as little as 38% and 0.3% of the peak was served, and a holder could lose its lock. The nodes had idle time in each collapse, while the load's cores were full of waiting callers.
And behind a needed witness that stopped for 150 ms in every 200, 26 to 51% of a light load was served.

The study tried a cure for each. Neither could be kept as it was.

| its trial | gained | why not |
|---|---|---|
| at most 3,000 waiting calls in a process | 103% at 3 times, and 51 to 91% at 10 | It refuses an outage's backlog, and 5,000 waiters for one record. |
| a window that goes by the shortest round of the last 250 to 500 ms | 76 to 99% behind the stutter | Alone, it took an overload from 65% to 26%. |

## The tests came first

`TestOverloadKeepsItsGoodputAndEnds` and one case of `TestOverloadShedsCostlyWrites` reported 300% of the capacity, so every job succeeded. They offered three times what 1,000 patient workers got, and full frames carry up to three times that.
All three tests of overload now have fixed rates, and fail unless some calls are refused. Their bar for jobs rose from 70% to 85%, two cases offer ten times the peak, and four have thinner links.
The old client served about as much in the cases that we ran on it, since the simulator's clients have no cores to run out of. So two new tests count what does collapse.

| in the simulator | 0.5.0 | now |
|---|---|---|
| jobs open at once, at 10 times the peak with 5 s each | 101,662 | 21,761 |
| served in the third second behind the stutter, of 10,000 | 1,000 and 1,328 | 95% or more |

## Why the door did not hold

Counters in one client, read five times a second, showed four holes.

1. **It was open half of the time.** It refused only while the session was saturated, and one short round ended that. Each opening let in everything.
2. **A starved client looks like an outage.** Its answers become overdue, and the door opened for the outage's sake.
3. **A program that is behind makes only brief calls,** and those were never refused. They took all the capacity, finished never, and kept the program behind. A run at 10 times the peak had no refusal at all.
4. **It waited for proof.** With 5 s, the window had to be full for 625 ms first, which is half a million goroutines at that rate.

Now a session that is refusing goes on through short rounds and stalls, until no call has failed for a second. Brief calls start no refusals, but can be refused.
And the count that matters is how far the line has **grown** while answers came. An outage's backlog only shrinks, and a fixed number of workers stops growing. So no proof need be awaited once that passes 16,384.

A first guess was to cut the line to one window once refusals had begun. On paper that never ends: a load in bursts, or 25,000 workers who retry at once, keeps the refusals going though all could be served. So a call is still refused only by its own wait.

With the door shut for good, writes of 16 KB fell from 118% to 76%. Their line was kept at 64, a window's worth, though credit let one go in a round, and reads expired behind it. The line now has what credit allows: 159%.

## A pause or a queue

A pause's answers come together, and prompt ones follow. A queue that makes rounds long by 55 ms takes at least as long to drain. So a window shrinks only once answers have been late for 55 ms on end.
That needs no new timer, and did as well as 250 ms: 94, 95 and 94% of 50,000 jobs a second, against 93, 96 and 95%, and 29, 34 and 34% before. Most of the rest was lost in the first second.

It costs an overload with short deadlines, as the study warned. At 3 times the peak with 250 ms, 26 to 42% of the peak was granted and then ran out of time, against 1 to 5%.
So while such calls are failing, a long round shrinks the window at once. That brought it back to 1 or 2%, against 9 to 12% in the same runs without it.

## The window's law

A window gained or lost a quarter in a round. One that an overload's first moments had closed to 16 took two seconds to open again.

| law | thin links, 4 seeds | notes |
|---|---|---|
| a quarter in a round | 101 to 127% | |
| that, with a cut from the size at which long rounds began | 77 to 106% in 12 seeds | 23 and 46% at 10 times on real processes, against 47 and 58% |
| **in proportion: half of the spare time, or all of the excess** | 108 to 130% | kept |
| the same with all of the spare time | 103 to 128% | Writes fell to 63%. |
| the same, with a shrink scaled by what is in flight | 101 to 117% | |

0.5.0 had 113 to 141% on those links, and the final rules have 116 to 138%. The gap closed when the window was again cut to what is in use at the first long round, pause or not.
Resetting the base only for hurried calls changed nothing that we could tell from chance.

## What a refusal costs

At 10 times the peak, three quarters of the load's time is its own goroutines, contexts and timers. With 3 cores for 460,000 jobs a second nothing helped: every variant served 0%, since the program fell behind by a deadline before it called the client.
The runs below had 6 cores for the load and 1 for the nodes. They are the two quiet ones of three, of 6 s each, so the first second weighs much.

| at 10 times the peak | 250 ms | 5 s | the load's cores |
|---|---|---|---|
| 0.5.0 | 0, 0% | 34, 50%, in 1.7 to 2 GiB | 5.6 to 5.9 |
| a refusal sleeps for up to 50 ms: **kept** | 23, 46% | 66, 76%, in 0.4 to 0.6 GiB | 4.9 to 5.8 |
| only 256 sleep at a time | 30, 63% | 77, 81% | 4.3 to 5.2 |
| a bound of 4,096, and a sixteenth of the time | | 71, 80% | 4.8 to 5.4 |

Not sleeping is worth ten points. But then 25,000 workers who retry at once would spin on all cores, and the client cannot tell them from new callers. Refusing before the `Grant` is allocated was not built: that is 4% of the profile, and some of the collector's share.

The commits "Try three ways to hold back a refusal, and two bounds on unsent calls", "Try a window that cuts from where its long rounds began" and "Try a window that changes in proportion to its rounds" have the variants.

## The result

Real processes, with three witnesses and two coordinators on one core, and four processes of load on seven. Four such clusters ran side by side, for 10 s each, against a peak that 8,000 patient workers had just measured: 42,000 to 51,000 jobs a second.
The host took 44, 35 and 0% of a core in the three runs. The earlier client has one run, at 28%. Another, at 250%, compares nothing: it had 70, 66, 59 and 41% of half the peak.

| offered | before | now | target |
|---|---|---|---|
| 3 times, 250 ms | 55% | 66, 68, 73% | 85%: **missed** |
| 3 times, 5 s | 58% | 79, 75, 80% | 85%: **missed** |
| 10 times, 250 ms | 32% | 60, 62, 62% | 50% |
| 10 times, 5 s | 21%, in 1.6 GiB | 69, 74, 81%, in 0.3 to 0.7 GiB | 50% |
| 50,000 a second behind the stutter, for 14 s | 29 to 34% | 95.1, 94.5, 95.0% | 95%: at the edge |

No lock was lost. At 3 times the load had idle cores, and few jobs were granted too late, so the rest is not the client's collapse. We did not find its cause. The first second, at 17 to 59%, explains about four points.
Of the scenarios' worst 2 s, `overload` had 66, 48 and 84%, and `overload-patient` 84, 32 and 117%; the last of each was on the quiet host. `stutter-witness` served 100% of 10,000 jobs a second each time.

## One account of rounds

The window, the crowd, the sounding, the link's queue and the outbox each kept their own. `rounds.go` now has them, with the test for a pause. The sounding's copy of the last round and the queue's of the base are gone.
The base and the pacer's least round stay apart. The second forgets after 10 s, so as a base it would take each standing queue for the path.

## What is left

- With writes of 16 KB and 2 s on links of 400 KB a second, eight seeds keep 69 to 131% of the writes' peak, and the test's one seed has 124%. The lowest two had 52 and 54% until the simulator's workers took back a late commit, as real ones do.
- Calls with no deadline are never refused, and those with a minute may wait for 15 s. A program that starts them at ten times the peak still piles up goroutines.
- The first second of an overload with short deadlines is mostly lost, since no call is refused before one has failed.
- A starved client's greetings come back late too, so its sounding takes that for a longer path, for a few rounds.
