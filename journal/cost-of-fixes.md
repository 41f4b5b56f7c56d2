# What the fixes of 0.5.0 cost

`lockledger bench --workload workloads/harborline.json` ran in turns with 0.4.0, three times each, on a virtual machine of 32 cores (AMD EPYC) that ran nothing else. Its host had other tenants.
Every answer was right in all runs. Times are a transfer's, from being due to its acknowledgement, in ms, in the order of the runs.

## The latest runs

That is with every fix of 0.5.0. The manual has these figures. Every answer was right.

| | 0.4.0 | 0.5.0 |
|---|---|---|
| seconds that the processors waited for the host | 6, 13, 2 | 21, 5, 6 |
| p50 at 120,000 grants a second | 10.4, 10.8, 9.5 | 14.0, 13.8, 14.1 |
| p99 at that rate | 21, 18, 19 | 25, 27, 41 |
| thousands of grants a second in the burst of 400,000 | 398, 399, 399 | 373, 390, 396 |
| p99 in the burst | 103, 55, 49 | 1,393, 451, 172 |
| p99.9 in the burst | 5,505, 2,687, 1,819 | 8,061, 6,554, 6,619 |
| p99 after it | 38, 16, 13 | 2,458, 934, 1,229 |
| a node's memory at its peak, MiB | 1,478, 1,511, 1,513 | 1,515, 1,501, 1,519 |

**The fixes cost a transfer 3.6 ms at the steady rate, and about eight times the p99 in the burst.** The hottest accounts then need seconds more to catch up.
Three more pairs, on "Make a grant's draft under its mutex, since Close reads it", had a p50 of 11.4, 9.3 and 9.5 against 13.1, 13.8 and 13.4. Their p99 in the burst was 696, 68 and 61 against 121, 430 and 201.
0.5.0 took 1,673 to 1,743 MiB in those, and 0.4.0 1,505 to 1,533. We have not found why its peak varies so.

## The fixes to a lagging witness, to pleas and to admission

These ran in turns with the commit before them, "Refuse no call that is too brief to pile up". The host was slower than above, and its noise hides any cost.

| | before | after |
|---|---|---|
| seconds that the processors waited for the host | 128, 14, 4 | 28, 5, 9 |
| p50 at 120,000 grants a second | 23.3, 15.5, 14.0 | 15.9, 15.4, 15.5 |
| p99 in the burst | 4,260, 745, 1,507 | 2,130, 1,098, 2,392 |
| a node's memory at its peak, MiB | 1,494, 1,615, 1,629 | 1,722, 1,526, 1,759 |

## Before deadlines in the log

That is up to "Take a witness's delay off a dated lease only once".

| | 0.4.0 | 0.5.0 |
|---|---|---|
| seconds that the processors waited for the host | 16, 5, 11 | 2, 41, 7 |
| p50 at 120,000 grants a second | 11.0, 8.8, 10.0 | 12.3, 15.1, 12.4 |
| p99 at that rate | 23, 15, 19 | 23, 29, 45 |
| thousands of grants a second in the burst of 400,000 | 388, 399, 399 | 398, 390, 398 |
| p99 in the burst | 1,245, 42, 62 | 124, 492, 103 |
| p99.9 in the burst | 7,143, 1,409, 2,720 | 5,046, 6,881, 6,685 |
| p99 after it | 1,556, 26, 14 | 30, 1,212, 1,409 |
| a node's memory at its peak, MiB | 1,517, 1,504, 1,500 | 1,513, 1,635, 1,623 |

The hottest accounts fall further behind, as they must with longer rounds. We have not found why two runs took 120 MiB more.

## Before the fixes to narrowing, large writes and overload, on a busy host

| | 0.4.0 | 0.5.0 |
|---|---|---|
| seconds that the processors waited for the host | 181, 35, 32 | 57, 38, 16 |
| p50 at 120,000 grants a second | 20.5, 12.3, 12.3 | 19.2, 14.3, 13.1 |
| p99 at that rate | 82, 60, 69 | 103, 68, 33 |
| thousands of grants a second in the burst of 400,000 | 366, 396, 398 | 368, 377, 382 |
| p99 in the burst | 2,163, 109, 143 | 1,950, 1,524, 508 |
| a node's memory at its peak, MiB | 1,510, 1,512, 1,527 | 1,492, 1,520, 1,499 |

**On this host 0.5.0 fell behind in the burst each time,** where 0.4.0 twice kept up.

## The second sync by itself

That code ran in turns with a copy that leaves out [the second sync](bugs/power-cut-hides-double-damage.md), four times each.

| | one sync | two |
|---|---|---|
| seconds that the processors waited for the host | 17, 2, 5, 1 | 21, 5, 3, 2 |
| p50 at 120,000 grants a second | 11.3, 9.9, 10.2, 10.0 | 14.1, 13.2, 12.0, 12.4 |
| thousands of grants a second in the burst | 388, 399, 399, 399 | 379, 379, 399, 399 |
| p99 in the burst | 1,196, 53, 70, 79 | 1,671, 598, 72, 73 |

**It costs a transfer 2 to 3 ms,** which is most of what 0.5.0 has lost at the steady rate. On a quiet host both keep up with the burst. On a busy one both fall behind, and two syncs seem to do so sooner.

## Signing every frame behind gateways

`gateways-2000` ran in 4 processes, in turns with the commit before [that fix](bugs/gateway-locks-in-workers-name.md). Both served over 79,000 of the 80,000 grants a second.

| | before | after |
|---|---|---|
| seconds that the processors waited for the host | 34, 6, 21 | 53, 49, 63 |
| p99 at 20,000 grants a second | 99, 92, 82 | 129, 162, 197 |
| p50 at 80,000 | 86, 69, 72 | 99, 112, 97 |
| p99 at 80,000 | 252, 184, 197 | 303, 344, 315 |

The host was busier in each later run, so the fix may cost less than that. With 25,000 clients in 8 processes and 300,000 records, 0.4.0 took turns with all the fixes up to then:

| | 0.4.0 | 0.5.0 |
|---|---|---|
| seconds that the processors waited for the host | 19, 79, 8 | 13, 48, 11 |
| seconds of processor time | 947, 911, 961 | 1,075, 1,163, 1,053 |
| p99 at 5,000 grants a second | 29, 55, 27 | 36, 47, 38 |
| thousands served of 20,000 | 19.5, 19.6, 19.8 | 19.6, 12.0, 19.1 |
| p99 at 20,000 | 446, 455, 184 | 483, 3,998, 500 |

No call failed. At 50,000 a second on 3 million records, neither that fix nor the commit before it ended within the 110 s allowed, set-up included.

## The fixes to overtaking, padding, credentials and gateways

These ran in turns with the commit before them, "Keep the tests of lockouts from the race detector, as their helpers are". The host was busy, and its noise hides any cost.

| | before | after |
|---|---|---|
| seconds that the processors waited for the host | 93, 23, 11 | 15, 327, 28 |
| seconds of processor time | 903, 824, 804 | 835, 809, 819 |
| p50 at 120,000 grants a second | 23.6, 14.9, 13.8 | 13.4, 36.4, 12.8 |
| p99 at that rate | 82.9, 149.5, 27.9 | 23.6, 69.6, 24.8 |
| p99 in the burst | 2,523, 762, 414 | 89, 4,391, 500 |
| a node's memory at its peak, MiB | 1,514, 1,549, 1,492 | 1,525, 1,492, 1,508 |

## With all of the first fixes

That is up to "Show four ways in which a shard shuts out its users".

| | 0.4.0 | 0.5.0 |
|---|---|---|
| seconds that the processors waited for the host | 173, 9, 2 | 30, 13, 2 |
| p50 at 120,000 grants a second | 21.0, 9.9, 9.2 | 13.8, 13.1, 11.8 |
| p99 at that rate | 38.9, 16.9, 17.7 | 21.0, 20.7, 17.7 |
| p50 in the burst | 1,024, 31, 23 | 46, 34, 25 |
| p99 in the burst | 2,490, 75, 61 | 332, 97, 67 |
| p99.9 in the burst | 8,126, 4,784, 2,359 | 6,423, 4,850, 3,244 |
| p99 after it | 2,359, 55, 13 | 770, 21, 23 |
| a node's memory at its peak, MiB | 1,510, 1,522, 1,502 | 1,550, 1,538, 1,517 |

**A transfer takes about 3 ms longer at the steady rate,** in both pairs with a quiet host. That is what [one sync](one-sync.md) had gained, so we put it down to [the second](bugs/power-cut-hides-double-damage.md).
The first run of 0.4.0 shows the host, and not the code. Memory was 15 to 40 MiB higher in every pair, and we have not looked for why.

## Before the fixes to leaders, members and renewals

This had the second sync, and the fixes to ids, versions and cuts.

| | 0.4.0 | 0.5.0 |
|---|---|---|
| seconds that the processors waited for the host | 147, 40, 13 | 36, 24, 48 |
| p99 at 120,000 | 61.4, 19.2, 16.9 | 22.3, 25.1, 43.5 |
| p99 in the burst | 860, 114, 71 | 154, 70, 696 |

## Not in these runs

The main job takes held locks, so it does not show what [`Update` lost](bugs/update-runs-unlocked.md) by waiting for its certified grant. Nor does it keep millions of undated ids.
