# Express steps for lone requests

## The problem

In the burst a witness's replay took 1.9 µs a grant on two threads, so it was busy for 80% of the time, and [every other stage grew with it](replay-at-the-knee.md).
Two rounds of tuning had gained a tenth each. Yet over nine in ten requests meet no other ticket. Each still got a request, claims and a queue, was parsed twice, and went through every limit.

## The roofline

On AMD Zen 3, a random place took 46 ns for one line, 67 for three and 111 for six. A block of SHA-256 took 64 ns, or 28 in pairs.

| for a grant with its release | places at random | their lines | blocks | least time, ns |
|---|---|---|---|---|
| before, without its request and queue | 4.2 | 10.5 | 5.8 | 630 |
| now | 3.0 | 11 | 5.8 | 395 |
| if a release touched no record | 2.2 | 8 | 5.8 | 340 |

## A trial first

A build for timing only had no undo and no checkpoints of its tickets, and trusted 64 bits of a name's hash. Each row adds to those above.

| | a witness in a cluster, µs a grant |
|---|---|
| before | 1.8 to 2.05 |
| lone tickets | 1.34 to 1.39 |
| no entry for their release | 1.33 to 1.38 |
| two hashes at once | 1.18 to 1.21 |
| parts in reused memory, which is unsafe | 1.08 to 1.19 |
| the value beside its record | 0.99 to 1.00 |
| one pass | 1.00 to 1.06 |

| what lost there | |
|---|---|
| A second thread that makes the entries while the first decides | 0.95 µs against 1.0, for 1 µs more of processor time. |
| A pipeline across batches | Not built. Witnesses that replayed nothing gave no better p99 than lone tickets. |
| No entry for a release | 3 to 5% in a benchmark, for a change in every verifier. |
| Witnesses that write no grants' bytes | 0.9 µs against 1.0, and the leader gains nothing. |
| Hashing with AVX-512 | 4% beyond pairs. |
| Prefetch instructions for the next group | 15 to 22% slower. |

## The design

1. Rules 5 run a batch in **one pass**, in the order of its frames. No result then shows how a node took an operation, so each may choose. [Lanes](lanes.md) are gone. Old logs keep their three passes, on one thread.
2. A request is **lone** if its records had no tickets. Each of its tickets is 32 bytes, and the record's last entry says the rest. Steps edit that entry in place.
3. Any other ticket or general rule makes the request **firm** first. That is never undone, and the undo of a lone step accepts either form.
4. An operation is express only if a few loads show that no limit is near. Otherwise it goes to the general rules, untouched.

It differs from the trial in four ways.

| the trial | the product | why |
|---|---|---|
| Two stages, the first on a table of its own with 128 MiB | One stage, on the record | The name must be compared before anything is decided, and that is the record's miss anyway. `Apply` then needs no draining. |
| A release clears a bit, and the record's next step makes its entry | A release makes its entry, and leaves only the hash | Records stay exact, so checkpoints, supplements, listings and audits need no change. By the profile it costs about a tenth of the replay. |
| Limits checked once for a frame, for the most that its bytes could ask | Checked for each operation | That bound needed short values and two records at most. Now any width, value, new name, `Once` id, nonce or commit-if can be express. |
| Each reader of a session's requests must remember the lone ones | `requests.Get` and `Sorted` make them firm | Twenty-five places ask, and none had to change. |

**Limits must not see the choice.** The general rules bring a key's accounts up to date while they check a request, and a later grant to another session is weighed against those.
Express steps skip that. So under rules 5 every general operation begins by charging its session.

**The value lies beside its record,** in room that each run of the table chooses from a sample of the records so far. The trial's fixed 192 bytes would have cost the main job 130 MiB, and small values more.
A run takes no room that would cost a sixteenth more memory than none.

## What each step gained

All builds took turns on one quiet machine (Zen 3), every 32 batches, with 3 million records, the feed on and one thread. A figure is the median ratio to the start, and repeats to about 0.04.

| commit | the main job | `Apply` of two records |
|---|---|---|
| the start, in ns | 1,301 | 2,594 |
| "Hash two short messages at once" | 0.87 | 0.89 |
| "Run a batch in one pass, on one thread" | 0.94 | 0.82 |
| "Take express steps for requests that meet no other" | 0.72 | 0.66 |
| "Keep a short name and value beside their record" | 0.73 | 0.70 |
| "Fetch a group's places with fewer branches" | 0.62 | 0.65 |
| "Begin and free many chains together" | 0.61 | 0.64 |
| "Fetch the next group's records while the last group is hashed", which was taken back | 0.63 | 0.63 |

| other loads | `Get` | only transfers | 40,000 records, three in ten transfers | absent names | `Apply` on new records |
|---|---|---|---|---|---|
| the start, in ns | 1,208 | 1,645 | 1,944 | 2,370 | 2,437 |
| up to "… with fewer branches" | 0.60 | 0.65 | 0.77 | 0.74 | 0.71 |
| up to "Begin and free many chains together" | 0.63 | 0.65 | 0.74 | 0.66 | 0.62 |
| with the prefetch instructions | 0.57 | 0.66 | 0.71 | 0.62 | 0.59 |

The value beside its record gained nothing in its own commit. Its loads had an inner loop, and the next commit halved their share of the profile by removing that.
The prefetch instructions were to run between the hashes of the group before. A cluster could not tell them from none (1,596 ns against 1,613), so they went.

These were timed in the same way on a crowded Zen 5, once each:

| | |
|---|---|
| The value beside its record, against the same build without any room, with cold caches | −7% |
| "Hash long values in pairs too", with only transfers of 16 KiB and of 1,000 bytes, and with the main mix on 2,000 bytes | −8%, −6%, −12%. That left 0.46, 0.52 and 0.65 of the start. |
| Transfers of 40 records; `Apply` with a fee account; with an id; 25,000 sessions | 0.81, 0.74, 0.76 and 0.89 of the start |

Transfers of 40 records spent a fifth of that time growing the feed's notes. "Double a large batch's lists as they grow" is meant for that, and was not timed by itself.

**Wide reads gain least.** With reads of 32 records and 600 jobs open, a grant took 0.91 of the start's time. One shared record makes a whole request firm, so most took general steps.

## In a cluster

Seven nodes and the load shared 32 cores, with 3 s at 120,000, 6 s of the burst and 3 s flat out. The host took at most 0.3 of a core. Both sides still wrote checkpoints in the burst and synced twice.

| | the start, on two threads | up to the prefetch instructions, on one |
|---|---|---|
| the replay at 120,000, µs a grant | 3.30, 3.14, 3.15 | 2.38, 2.31, 2.34 |
| in the burst | 1.92, 1.98, 1.93 | 1.57, 1.63, 1.60 |
| flat out | 1.73, 1.55, 1.41 | 0.84, 0.86, 0.93 |
| a transfer's p99 at 120,000, ms | 22, 19, 20 | 19, 16, 17 |
| in the burst | 145, 42, 41 | 35, 28, 39 |
| thousands of grants flat out | 474, 536, 556 | 595, 627, 557 |

The floor had p99s of 7.4 and 10.4 ms, and carried 779,000.

**The aim of 1.15 µs in the burst is missed.** A grant costs twice as much in the burst as flat out. A faster replay makes batches smaller, and a thread that has slept between them starts with cold caches.
So we also timed the benchmark with 40 MiB written between batches. There the trial took 0.61 of the start's time, and the product 0.76.

**That benchmark found a loss that the warm one hid.** Supplements to checkpoints had just begun to mark each changed record in a table of bytes. That was one more miss in the middle of each step, and took 26% of the replay.
"Mark a batch's changed records at its end" brought it to 3%, and the ratio from 1.01 to 0.76.
"Keep each lone ticket in one cache line" took off about 5% more. Neither was timed in a cluster.

## Not built

[Later work](replay-in-a-burst.md) came back to each of these.

- **A release that touches no record.** It is the largest gap to the trial. Every reader of a record would have to work out the missing entry, and checkpoints would have to learn of releases in another way.
- **Lone tickets within a firm request.** They would keep the express steps for the free records of a wide read.
- **Seats for a crowd.** With 25,000 sessions a grant takes about 4 µs, and express steps gained a tenth of that: two fifths go into ending and charging parts, and a quarter into admitting and accepting frames.
  In the trial, seven lines for each worker behind a gateway took it from 7.8 to 4.1 µs on Zen 3. They change the quotas' rules, and agents now keep sessions few.

## Wrong guesses

- That a release which visits its record would cost a twentieth, and the shared steps nothing. Side by side, the product takes a quarter longer than the trial.
- That queues must still be given out [lowest first](replay-at-the-knee.md). Without lanes the search took 2%, and the number that was returned last is in the cache.
- That 32 bytes lie in one line. Go puts a header before a page of under 32 KiB, and half of the lone tickets straddled two.
- That a grant after a commit could go on with the summary that it had read. The commit's hash was still waiting, and the naive reference caught it in its first batches.
