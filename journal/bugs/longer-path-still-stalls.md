# Small writes wait behind large ones on a long path (open)

Found by an independent review of what the journal and the manual admitted.

**How it shows.** After the round trip grew to 200 ms, a small write beside writes of 1 MB took 1.3 to 1.7 s in three runs. It took 1.1 s if the path was that long from the start, and 0.4 s with no large writes either.

**Cause.** Once the witnesses have a write, no later request may be answered before it is logged. So the small write waits until the leader has the large one, and TCP needs about six round trips to open its window to a megabyte.
[The change of path](longer-path-storms-epochs.md) adds little.

**What was tried.** These settings were made in the case's own network, on both ends, to see if a program could gain anything by their like.

| setting | the slowest small write, in two runs |
|---|---|
| none | 1.6 and 1.3 s |
| no slow start after an idle time | 1.3 and 1.5 s |
| buffers of 4 MB, and a first receive window of 1,000 segments | 1.3 and 1.5 s |
| those, and a first congestion window of 1,000 segments (`initcwnd`) | 0.5 and 0.6 s |

**Why it is open.** Only the last helps, and Linux takes it from the route, with no socket option. No change to the program was tried.
Letting the small write pass would break the promise of order. Spreading a frame over several connections would save one round trip for each doubling of their number.

**Test.** [longer-path-still-stalls](../../test/known/longer-path-still-stalls), which is expected to fail.
