# The burst waits for the replay, and the replay for memory

[Forty small switches](short-of-processors.md) had left the burst's p99 at five times the floor's. We set out to find the largest gaps in processor time, and to rebuild those parts.
**We found the cause, and removed little of it.** The replay got about 7% faster, a cluster carries 4% more in a short run flat out, and the targets are still missed.

## Where the processors go

The machine had 32 virtual processors (AMD Zen 3) and no counters of cycles or instructions. So these are µs a grant, from 3 s of samples by the clock, once each.

| | the product at 120,000 | the floor | the product at 380,000 | the floor at 400,000 |
|---|---|---|---|---|
| the load | 49 | 40 | 23 | 21 |
| the leader | 23 | 22 | 7.2 | 3.9, as the mean of all servers |
| a witness | 16 | 9.6 | 5.3 | |
| the standby | 3.8 | 2.5 | 2.5 | |
| **of a witness's time, the replay** | **2.9** | **1.0** | **2.4** | **1.0** |
| its disk, with checkpoints | 3.2 | under 1.5 | 0.4 | under 0.4 |

The client costs little more than the floor's. The gap that matters is the replay, which is busy for about 80% of the burst.
Between two batches a witness also spends 0.3 ms, in six steps of 30 to 70 µs. Batches grow until the rest of the time pays for that, and every other stage grows with them.

**The floor confirms it.** With 1 µs added to the replay of each grant, its burst's p50, p99 and p99.9 went from 7, 12 and 14 ms to 28, 73 and 969. Those are about the product's figures.
At 120,000 its p99 went only from 7.3 to 7.7, so that gap has other causes. There a witness's disk is busy for 0.7 of each millisecond, and each hop takes 0.3 to 0.5 ms.

## How we measured

Two runs of one build differ by a tenth or more. So we gave each of the five witnesses of one cluster another build, which then had the same batches and the same host.
That repeats to about 3%. For smaller things a switch was on in odd batches only, which repeats to 2%.

| a witness's replay, in ns for a byte of operations | at 120,000 | at 380,000 | flat out | |
|---|---|---|---|---|
| before | 54.7 | 37.1 | 29.3 | |
| "Give out the lowest idle queues first" | 53.3 | 35.4 | 27.3 | kept |
| that, and "Fetch for the replay in a pipeline of prefetch instructions" | 60.4 | 38.6 | 31.4 | removed |
| that first one, and "Take and release a lone ticket on its packed entry" | 50.6 | 33.5 | 25.9 | removed |

**Idle queues** lay on a stack, which was soon shuffled. Taking one was a cache miss that nothing fetched ahead, and lanes shared lines. One instruction had a twentieth of the replay's samples.
An earlier run had given 4%, 4% and 6%. Near the limit that is much: flat out, a batch waited 38 ms for the old witness's replay and 6 ms for the new one's.

**"Hash each short message in one call"** gained 1.7% and 1.8%, and is less code. Feeding one block of each message in turn had won in a small loop.

With both, a cluster on a million records carried 568,000 and 562,000 in 2 s flat out, against 541,000 and 542,000. The burst's p99 was 42 and 48 ms against 45 and 59, which proves nothing. At 120,000 it did not change.

**The pipeline** was to hide each miss behind the rules of earlier operations. But its prefetch instructions took as many samples as the loads had. We think that each waits for its page's translation.

**The lone ticket's steps** bound what the general rules cost: 5%. They were a second copy of those rules, and already skipped two new ones. In a benchmark, what was left was 37% fetching, 30% hashing, 15% sealing parts and 9% parsing.
On a similar machine a miss took 250 ns, and 11 to 17 ns for a line when many overlapped. We count about 38 lines for a grant.

## What else lost

These were a few lines each in a trial build, which was not kept.

| | |
|---|---|
| Requests in numbered slabs, lowest first | Nothing beyond the queues' gain. Fresh requests cost 5%. |
| No copy of a finished part, as a bound | 4 to 7%. [Reusing that memory](replay-rebuilt.md#lean-witnesses) is as unsafe as before. |
| No copies of entries for the undo; fetching the journal's or the part's next lines; groups of 32 or 128 | Under 2% either way. |
| All of a node's heap on huge pages | Perhaps 4% of the replay. With the load's heap too, the round did not change. |
| Lanes that spin for 400 µs | One witness went from 35.6 to 30.6 ns with two threads, and to 29.2 with three, for 0.4 and 1.0 more cores. With two on every node, the burst's median rose in three pairs of three. |
| Threads that poll all of a node's links, and spin | The burst's loop took 11 to 14 ms, against 9.4 in the run before. At 120,000 it stayed at about 4.2. |
| No checkpoints, on 3 million records | The burst's p99 was 52 and 43 ms, against 48 and 42. |

A second thread hardly helps in the burst, since it wakes 0.2 to 0.5 ms after it is called, and a pass takes little longer. That was on a host which took one to three cores.

## A program's first second

With Go's default collector, the p99 of a program's first second at 120,000 is 160 to 420 ms, and then 30 to 37. The cluster is not the cause: frames that were certified after 3 to 10 ms reached their session after 55 to 127.

An execution trace on a busy machine showed why. While 25,000 goroutines grow their stacks, the heap is small, so there were five collections in 0.4 s. Over 9,000 goroutines queued on the runtime's lock for ending one.
The links' readers waited among them for up to 52 ms, and as long again to be run. **We found no cure within the library.**

| | the first second's p99, ms |
|---|---|
| as it is | 162, 209, 418, 201 |
| a window that ignores rounds of under a second | 199 |
| "Take a client's calls without a lock" | 160, 182; later seconds and the main job did not change |
| `GOGC=1000`, with no collection in that second | 217; the burst then reached only 270,000 |

So collections are not the whole cause. Without them the process needs more fresh pages, and we suspect that those are as slow on this virtual machine.

Against `up`, on 3 million records, we ran 1 s and 4 s at 120,000 and then 5 s of the burst, once each. The host took 0.3 of a core.
One process had p99s of 729, 56 and 623 ms, and carried 356,000. Sixteen had 59, 35 and 729, and carried 391,000.
These were the first runs on a new machine, which [can be much slower](round-figures.md#other-machines-were-slower).

## What we would try next

At 350,000 grants a second the burst's p99 is about 32 ms, and its p99.9 70 to 105. So an eighth off the replay might meet the target for the p99.9. That needs fewer lines and hashes for a grant, and so a change of format:
the release of a lone shared ticket could be folded into the record's next entry. [Votes straight to clients](votes-to-clients.md) did not help.

## Wrong guesses

- That the client's 3.3 ms were its own cost. They follow the size of a batch.
- That the rules' many small calls were half of the replay.
- That a host with idle processors would reward spinning.
- That callers queued on the client's mutex in that first second.
