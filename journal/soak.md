# Half an hour of the main job

Do memory, disk and latency stay level? We ran `workloads/soak.json` once, on "Run the overload with deadlines of 2 s in CI": 30 minutes at 120,000 grants a second on 3 million records. No call failed, and every answer was right.

| minute | 0.5 | 3 | 8 | 13 | 18 | 23 | 28 |
|---|---|---|---|---|---|---|---|
| the largest witness, MiB | 1,442 | 1,471 | 1,557 | 1,581 | 1,616 | 1,623 | 1,635 |
| a coordinator | 1,409 | 1,429 | 1,473 | 1,485 | 1,517 | 1,517 | 1,517 |
| all five disks, MiB | 9,064 | 19,098 | 21,849 | 21,948 | 21,951 | 21,855 | 21,857 |

The disks are level after five minutes. Memory rose by 13%, of which 1% came in the last ten minutes.

To look for a leak, we then compared a smaller witness's live heap after one and six minutes. It had grown by 10 MB. The largest part was the list of signing times, which stops at 262,144 batches, and the rest looked like buffers that keep their largest size.

**The run says nothing about the p99.** We had expected `nice -15` to protect it from the builds and tests on the same machine, and it did not.
The load average reached 160, the cluster fell three minutes behind, and 2.5% of the jobs never started. It made up a backlog at 230,000 grants a second in its last minute, so it had not worn down.
