# What the fixes of rules 2 cost

d2bb209 and a later commit ran `lockledger bench --workload workloads/harborline.json` in turn, on a 32-core AMD EPYC virtual machine that ran nothing else but shared its host.
These are all the runs. A pair in brackets was a warm-up. No run had a wrong answer or a failed call. Times are from a transfer being due to its acknowledgement.

## The whole of rules 2 (205169a)

This has the last changes to the path of a grant. There was no warm-up, and the first pair met a busy host.

| | d2bb209 | 205169a |
|---|---|---|
| p99 at 120,000 grants a second, ms | 28, 15, 18 | 39, 21, 19 |
| p99 in the burst of 400,000, ms | 1,524, 75, 74 | 688, 91, 88 |
| p99 back at 120,000 just after it, ms | 958, 38, 17 | 811, 62, 51 |
| processor time, s | 950, 866, 874 | 880, 895, 897 |
| waiting for the host's processors, s | 53, 3, 14 | 58, 7, 3 |

## Before the pacing of large messages and the last rule for the log's age (265f2e1)

| | d2bb209 | 265f2e1 |
|---|---|---|
| p99 at 120,000 grants a second, ms | (32) 16, 15, 16 | (29) 19, 23, 20 |
| p99 in the burst of 400,000, ms | (2,556) 100, 57, 70 | (541) 81, 95, 83 |
| p99 back at 120,000 just after it, ms | (3,080) 46, 29, 16 | (1,245) 51, 60, 56 |
| processor time, s | (919) 873, 868, 888 | (885) 899, 900, 897 |
| waiting for the host's processors, s | (121) 5, 1, 3 | (77) 1, 3, 2 |

So all the fixes together add about 5 ms to the p99, and 3% to the processor time. Both versions carry the whole burst. A new client's [first call](bugs/rolling-restart-redial-storm.md#the-first-calls) costs more too.

## Pieces, first looks at ids and sessions at their limit (de1a948)

This set compares with 868a4a3. The host was busy, and the slow runs follow its waits, so it shows only that processor time has not grown.

| | 868a4a3 | de1a948 |
|---|---|---|
| p99 at 120,000 grants a second, ms | 32, 105, 39 | 63, 22, 31 |
| p99 in the burst of 400,000, ms | 1,409, 15,598, 508 | 455, 99, 3,506 |
| processor time, s | 983, 888, 872 | 871, 887, 865 |
| waiting for the host's processors, s | 71, 531, 126 | 187, 63, 188 |

## All fixes up to 868a4a3

| | d2bb209 | 868a4a3 |
|---|---|---|
| p99 at 120,000 grants a second, ms | 21, 19, 16 | 100, 22, 18 |
| p99 in the burst of 400,000, ms | 1,458, 141, 72 | 205, 178, 62 |
| processor time, s | 835, 862, 861 | 865, 889, 883 |
| waiting for the host's processors, s | 50, 25, 2 | 348, 12, 1 |

## Respites, large frames and the traces of lapsed ids (daf49a7)

This set compares with 1aaa5f8, which has the fixes below. The fixes were timed together, and cost nothing that these runs can show. The slower runs waited longer for the host.

| | 1aaa5f8 | daf49a7 |
|---|---|---|
| p99 at 120,000 grants a second, ms | (30) 22, 20, 25 | (24) 22, 22, 21 |
| p99 in the burst of 400,000, ms | (680) 156, 75, 332 | (109) 85, 88, 87 |
| processor time, s | (983) 890, 891, 888 | (887) 885, 893, 895 |
| waiting for the host's processors, s | (28) 30, 7, 30 | (26) 13, 12, 2 |

This workload has one shard and no large frame, so it does not time those paths.

## The earlier fixes (388d19e)

| | d2bb209 | 388d19e |
|---|---|---|
| p50 at 120,000 grants a second, ms | (25.6) 12.5, 10.0, 10.8, 12.0 | (17.7) 22.5, 13.1, 14.5, 15.2 |
| p99 | (70) 20, 17, 20, 22 | (37) 38, 19, 22, 24 |
| p99 in the burst of 400,000, ms | (3,408) 950, 74, 104, 93 | (1,589) 162, 76, 414, 123 |
| p99.9 there, s | (9.7) 7.4, 3.6, 5.0, 4.3 | (8.1) 6.0, 4.6, 6.3, 5.8 |
| processor time, s | (887) 829, 871, 864, 863 | (873) 879, 896, 907, 901 |
| waiting for the host's processors, s | (193) 108, 6, 31, 22 | (95) 86, 4, 16, 27 |

So a transfer takes about 3 ms longer, the hottest accounts fall about a second further behind in the burst, and the run takes 4% more processor time.

The fixes were not timed one by one. The 3 ms were there before most of them, and fit [the log's second sync](bugs/damaged-last-sector-unnoticed.md). The processor time came later, and fits
[relaying each write to every witness](bugs/silent-witness-exposes-writes.md).

## The second sync, the allowance and the fixes of lost data (1c922d4)

| | d2bb209 | 1c922d4 |
|---|---|---|
| p50 at 120,000, ms | 12.3, 9.2, 8.7 | 13.3, 11.9, 12.4 |
| p99 | (30) 24, 14, 14 | (23) 21, 17, 19 |
| p99 in the burst, ms | (2,687) 164, 71, 60 | (95) 76, 62, 69 |
| p99.9 there, s | 5.4, 3.1, 2.2 | 3.6, 2.7, 3.9 |

Processor time was the same.

## On a busy host (c7b846a)

All timed runs but the first waited 290 to 530 s for the host's processors, so this set compares nothing. It shows how bad either can get.

| | d2bb209 | c7b846a |
|---|---|---|
| p99 at 120,000, ms | (46) 22, 160, 170 | (45) 18, 475, 227 |
| achieved in the burst, thousands a second | (286) 399, 186, 172 | (325) 331, 165, 246 |
| p99 there, s | (4.5) 0.06, 13.1, 12.5 | (3.1) 4.1, 17.0, 7.5 |

## Faults (ba966b8)

`lockledger drill faults --records 3000000 --rate 120000 --seconds 5`, once for each scenario, on a 32-core machine that ran nothing else. No run lost a lock or failed a call.

| scenario | longest gap | target |
|---|---|---|
| `kill-coordinator` | 34 ms | 500 ms |
| `hang-coordinator-degraded` | 167 ms | 250 ms |
| `kill-witnesses` | 16 ms | 50 ms |
| `rolling-restart` | 20 ms | 50 ms for a witness |
| `refill` | **64 ms**, and then 30 and 38 ms in turn with d2bb209's 14 and 26 | 50 ms |

So a refill's gap has probably grown, and missed its target once in three runs. The cause is probably [the second sync](bugs/refill-misses-30s.md#the-gap-during-a-refill).

At f26e987 the five ran again, once each. None lost a lock or failed a call, and their longest gaps were 56, 148, 15, 40 and 38 ms.
