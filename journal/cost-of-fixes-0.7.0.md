# What the fixes of 0.7.0 cost

`lockledger bench --workload workloads/harborline.json --processes 16` ran in turns with 0.6.0, three times each, on a virtual machine of 32 cores (AMD EPYC) that ran nothing else. [The floor](floor.md) followed each run.
The build was "Have a claim name the time whose calls it has not counted", under rules 6. Every answer was right in all runs. Times are a transfer's p99, from being due to its acknowledgement, in ms, in the order of the runs.

| | 0.6.0 | 0.7.0 |
|---|---|---|
| seconds that the host took from the processors | 35, 1.4, 1.8 | 24, 1.7, 1.4 |
| at 120,000 grants a second | 26.9, 17.4, 16.9 | 21.0, 16.6, 16.4 |
| in the burst of 400,000 | 59.9, 36.9, 36.9 | 50.7, 34.3, 33.3 |
| after it | 23.8, 17.2, 55.3 | 18.9, 17.7, 15.6 |
| the floor at 120,000 | 7.3, 6.9, 6.8 | 7.7, 6.8, 6.7 |
| the floor in the burst | 12.0, 10.0, 9.6 | 10.5, 9.5, 9.1 |
| a witness's memory at its peak, MiB | 1,381, 1,379, 1,378 | 1,388, 1,375, 1,371 |

The host took over half a core in the first pair, so that compares nothing. **In the other two the fixes cost the main job nothing that can be seen.** The floor moved the same way as the product, so the small gain is the machine's.

Calls behind agents, posts, wide jobs and the packages were not timed on a quiet machine. What each fix costs them, in rounds or in waits, is in its page under [bugs/](bugs).

## After the speed work and the later fixes

The build was "List what is left of a failed trial, and write up the speed work". `bench` ran in one process here. Times are a transfer's p50 and p99 in ms, in the order of the runs, and every answer was right.

| | 0.6.0 | 0.7.0 |
|---|---|---|
| cores that the host took | 0.3, 0.05, 0.2 | 0.2, 0.1, 0.05 |
| at 120,000 | 9.7/24.3, 8.7/13.7, 9.2/14.7 | 8.7/14.1, 9.0/13.8, 8.7/12.8 |
| in the burst | 18.7/40.4, 13.2/29.7, 13.2/23.6 | 16.1/37.9, 13.4/23.8, 13.2/25.6 |
| after it | 10.5/17.4, 10.0/18.9, 8.4/11.9 | 9.0/12.7, 8.8/12.4, 8.6/12.7 |
| the floor's p99 at 120,000, and in the burst | 8.4/14.3, 7.0/10.5, 6.9/10.7 | 6.8/9.2, 7.2/10.0, 6.7/10.0 |
| 250 clients at 120,000 | 21.2/47.1, 21.8/43.0, 20.2/44.5 | 10.0/22.0, 10.1/23.3, 9.3/20.5 |
| their reads, to the grant | 11.3/32.0, 11.5/29.4, 10.8/30.5 | 6.1/37.9, 6.1/38.4, 5.8/35.8 |

**The main job is no slower and no faster. With 250 clients a transfer takes half as long, and the slowest reads a fifth longer.**

Another machine compared the same build with the one from before the speed work. The host took over three cores in the first three of its six runs, which compare nothing.

| | before | after |
|---|---|---|
| the main job at 120,000 | 14.3/27.4, 13.4/23.0, **8.1/12.4** | 12.3/18.9, **7.6/11.8, 8.3/12.9** |
| in the burst | 35.3/116.7, 25.9/56.8, **12.2/22.5** | 25.6/62.5, **11.1/18.9, 12.2/21.2** |
| after it | 15.7/26.6, 14.2/22.3, **7.9/10.8** | 15.9/58.4, **11.6/53.8, 8.1/11.6** |
| [the ordinary program](ordinary-programs.md) at 120,000 | 12.2/63.5, 12.3/51.0, **9.5/49.5** | 13.4/51.7, **9.6/44.3, 9.4/47.8** |
| its burst | 40.9/150.9, 38.6/120.0, **23.3/102.2** | 44.1/182.8, **22.9/92.2, 22.6/107.4** |

The quiet runs are in bold. The ordinary program has gained nothing that shows. Two runs had a p99 of over 50 ms after the burst, as one of 0.6.0's did in the first table. Its cause is not known.
