# Many netting jobs at once stall the shard, and honest leaders are blamed

**Found by** an independent test.

**How it showed.** Sixteen clients each kept ten jobs of 10,000 legs under way. Another key's small calls took seconds, and some failed. Honest leaders got 4 to 129 delay records, and 2 to 12 epochs ended in half a minute.

**Causes and fixes.** The first makes a queue of seconds. The others turned any such queue into a storm.

1. **A client's window counted requests,** so all 1.6 million legs were in flight at once. A session now sends a request of over 256 records only while those that are unanswered have at most 16,384 with it.
2. **Witnesses skipped the leader's questions about wide frames.** Once a write has waited for a second, the leader must ask before it stamps a later frame. That question has the frame's names, and a link skipped it unread for being over 64 KiB. So an honest leader kept back an offered frame until the queue had gone, and was blamed. A flood of small frames could pass that length too. A question may now have 8 MiB.
3. **Questions were paced by frames, not records.** Each was repeated after 10 ms, and every witness asked about each frame that only waited for its turn. One now rests 20 µs for each record, up to the usual 200 ms, and a large frame is asked about only at its turn.
4. **A witness read each waiting frame again and again,** into a map that it then sorted. It now looks again only if a write has been listed since that is early enough to matter. It reads a proposal's names only from the frames that are past its horizon.
5. **Each batch missed another witness.** A batch with a large frame goes only to the witnesses that are known to have it, and offers name just two frames at a time. So each witness had holes in its queue of batches, and could echo nothing behind one. It also took itself for caught up, and blamed the leader for a frame that had been stamped 900 ms before. A witness now tells the leader of each large frame that a client relays, with the message that it already had for copies.

All processes shared three cores in these runs, and each count is of one run.

| after | clients | delay records | new epochs | the slowest small call |
|---|---|---|---|---|
| 1 | 16 | 62, 31 | 7, 5 | 5 s, and two failed |
| 4, and the rest for each record | 16 | 2 | 2 | 1.6 s |
| 5 | 16 | 0, 0 | 0, 0 | 1.6 s |
| 5 | 32 | 5, 6, 8, 4 | 1, 1, 3, 1 | 3.9 s |
| 2 | 32 | 0 | 0 | 4.7 s |
| asking only at a frame's turn | 32 | 0 | 0 | 1.8 s |

**Tests.** `TestWideRequestsLeaveTheirClientAFewAtATime`, `TestWideJobsPassAQueueOfSecondsWithFewQuestions`, `TestWitnessesTellTheLeaderOfEachLargeFrameThatTheyAreRelayed`.

**Cost.** A client that has several such jobs waits a round between them. A wide frame that was told to wait learns up to 200 ms later that it may go. Each large relay costs one short message. No format changes, but a witness of 0.6.0 still skips long questions.

**Wrong guesses.** We expected that offers and their patience would have to count records. But the leader had always taken offers first, and more patience is also more time for a cheat. Logging each frame's way through the leader showed causes 2 and 5, which no profile could.
The simulator fails a run in which an honest node sends what no link would read, but none of its tests had a wide frame behind a horizon.

**Tried and left out.** Keying the listed writes by a hash of their names took little off a witness's time, and would have made the rule inexact.

**Left.** A small call still waits for the jobs that are ahead of it, since the leader does not limit its batches in flight by their records. Listing the writes that wait takes about a fifth of a witness's time in such a queue.
