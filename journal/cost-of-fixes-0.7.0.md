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
