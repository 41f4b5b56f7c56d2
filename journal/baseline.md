# The baseline

**6cece23** is the baseline: the first commit on which the main job ran end to end on real processes, with every check
passing. Nothing in it was tuned. Later versions are measured against it; `speed.md` has the steps.

Three runs on an otherwise idle 32-core AMD EPYC virtual machine, all seven nodes and the load together, with 3 million
records and harborline's mix:

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| at 20,000 grants/s: p99 to an acknowledged transfer, ms | 23 | 38 | 25 |
| at 120,000: grants/s achieved | 117,453 | 116,088 | 115,788 |
| at 120,000: p50 and p99 to an acknowledged transfer, ms | 84, 141 | 186, 565 | 150, 336 |
| most grants/s in any phase | 141,813 | 127,195 | 146,376 |

It only just held 120,000, and could not serve the burst. A node took 1.5 GiB.

The baseline's load generator gave each client a block of workers, and idle workers take jobs in turn, so only about
five of the 16 clients were busy at any moment. That signs less than real traffic would. Later versions spread the jobs
over all the clients, which makes the comparison slightly unkind to them.

## The baseline against the final version

`bench --workload workloads/harborline.json`, alternately on a second, slower machine of the same kind with nothing else on it. Every answer was
right. After 9d1b3a4 came three mends that a busy, healthy cluster does not reach. The last column is how long the machine's cores waited for the host's.

| run | commit | a transfer's p99 at 120,000 | grants/s in the burst | p99 in the burst | p99 after it | core-seconds waited |
|---|---|---|---|---|---|---|
| 1 | 6cece23 | 1,130 ms | 119,667 | 26.7 s | 32.2 s | 2 |
| 2 | 9d1b3a4 | 20.7 ms | 381,368 | 1.7 s | 0.5 s | 21 |
| 3 | 6cece23 | 471 ms | 130,163 | 23.9 s | 29.4 s | 1 |
| 4 | 9d1b3a4 | 20.0 ms | 332,271 | 2.9 s | 3.2 s | 48 |
| 5 | 6cece23 | 319 ms | 126,278 | 23.6 s | 29.1 s | 1 |
| 6 | 9d1b3a4 | 23.8 ms | 355,385 | 2.4 s | 1.5 s | 51 |
| 7 | 6cece23 | 352 ms | 124,334 | 24.1 s | 29.9 s | 2 |
| 8 | 9d1b3a4 | 21.8 ms | 371,403 | 1.9 s | 1.1 s | 39 |

Five more runs of 9d1b3a4, alternating with 6eaeeba, showed that the limits on keys cost nothing. They gave 20.5, 17.9, 18.2, 17.2 and 17.7 ms, and in the burst
2.8, 1.5, 0.4, 1.6 and 0.8 s. Those of 6eaeeba were 55.3, 19.7, 17.2, 17.7 and 17.9 ms, and 2.2, 2.5, 1.0, 0.7 and 0.9 s.

### What the last changes cost

Three alternate runs each, with 700,000 records, phases of 3 s and another seed. Between these commits came drafts, detours, limits on keys, and the check of every
signature behind a MAC.

| workload | measure | f046fa5 | 0281eef |
|---|---|---|---|
| `only-writes` | thousand grants/s flat out | 166, 195, 201 | 208, 205, 195 |
| `small-values` | the same | 382, 387, 396 | 403, 388, 394 |
| `peak` on two shards | the same | 407, 411, 409 | 383, 390, 375 |
| `many-clients` | the same | 161, 171, 171 | 167, 144, 129 |
| `many-clients` | p99 to a read's grant, ms | 62, 53, 57 | 65, 61, 69 |
| `hot-record` | hand-offs/s with 5,000 waiting | 278, 276, 269 | 251, 252, 281 |

**Two shards on one machine lost 6%, and many clients more.** Both are short of cores. We take the first for the price of drafts, and the second for
that of the signatures, but did not separate them.

## The baseline against 6c73db9

The same, on the same kind of machine.

| run | commit | a transfer's p99 at 120,000 | grants/s in the burst | p99 in the burst | p99 after it | core-seconds waited |
|---|---|---|---|---|---|---|
| 1 | 6cece23 | 487 ms | 123,921 | 25.4 s | 30.7 s | 6 |
| 2 | 6c73db9 | 17.9 ms | 317,088 | 3.3 s | 3.7 s | 83 |
| 3 | 6cece23 | 170 ms | 147,053 | 19.9 s | 25.2 s | 1 |
| 4 | 6c73db9 | 17.4 ms | 372,981 | 1.8 s | 0.8 s | 6 |
| 5 | 6cece23 | 250 ms | 141,440 | 21.5 s | 26.7 s | 1 |
| 6 | 6c73db9 | 17.4 ms | 384,169 | 1.6 s | 0.4 s | 2 |

## Other workloads, before and after the last speed work

On that machine, three alternate runs each of 8280725 and 2442f8c. The workloads had 700,000 records, phases of 3 s and another seed, and we had tuned
to none of them but `many-clients`. The p99 is a transfer's at the workload's first rate, or a read's where there are none.

| workload | p99 before, ms | after | flat out before, thousand grants/s | after |
|---|---|---|---|---|
| `only-reads` | 34, 14, 14 | 9, 9, 9 | 284, 372, 391 | 387, 391, 384 |
| `only-writes` | 1,008, 122, 147 | 21, 21, 58 | 145, 181, 180 | 200, 205, 205 |
| `many-records` | 33, 36, 30 | 19, 21, 19 | 228, 238, 248 | 236, 244, 222 |
| `long-holds` | 69, 69, 76 | 55, 54, 55 | 281, 306, 298 | 320, 325, 324 |
| `witnesses-2ms` | 49, 46, 43 | 31, 32, 35 | 289, 290, 294 | 341, 350, 319 |
| `heavy-skew` | 2,261, 2,294, 2,195 | 1,098, 991, 1,212 | 12, 11, 11 | 16, 15, 15 |
| `many-clients` | 254, 303, 274 | 122, 105, 127 | 151, 158, 143 | 170, 157, 158 |

Flat out, `only-reads` and `many-records` gained nothing.

## The baseline against 88d2b77

`bench --drain 2s --workload workloads/harborline.json`, alternately on an otherwise idle machine of the same kind. p99 is from a
transfer being due to its acknowledgement. Every answer was right in every run.

| run | commit | p99 at 120,000 | grants/s in the burst | p99 in the burst | p99 after it | jobs never served |
|---|---|---|---|---|---|---|
| 1 | 6cece23 | 672 ms | 115,928 | 12.1 s | 9.2 s | 2,353,913 |
| 2 | 88d2b77 | 25 ms | 335,665 | 3.1 s | 3.1 s | 0 |
| 3 | 6cece23 | 467 ms | 127,561 | 11.8 s | 9.4 s | 2,230,155 |
| 4 | 88d2b77 | 26 ms | 343,281 | 2.9 s | 2.5 s | 0 |
| 5 | 6cece23 | 184 ms | 144,640 | 11.3 s | 9.1 s | 2,043,310 |
| 6 | 88d2b77 | 22 ms | 365,478 | 2.2 s | 1.4 s | 0 |

An earlier series, of c250dc4, fell on a host that was busy with other tenants. The last column is how long the machine's cores
waited for the host's. It shows how little reserve there is: the newer version uses more cores, and suffers more without them.

| run | commit | p99 at 120,000 | grants/s in the burst | core-seconds waited |
|---|---|---|---|---|
| 1 | 6cece23 | 1,458 ms | 96,298 | 294 |
| 2 | c250dc4 | 348 ms | 119,313 | 879 |
| 3 | 6cece23 | 348 ms | 114,180 | 51 |
| 4 | c250dc4 | 291 ms | 246,582 | 108 |
| 5 | 6cece23 | 172 ms | 119,784 | 7 |
| 6 | c250dc4 | 31 ms | 328,091 | 43 |
