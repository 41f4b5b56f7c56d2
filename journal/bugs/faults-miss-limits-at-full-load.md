# Fault scenarios miss their targets at full load (not repeated)

At 120,000 grants a second on 3 million records, single runs missed the targets for a slow witness, a rolling restart and a new witness's copying.

They were not run again, since that load takes a whole idle machine. So the cause is unknown, and no test shows it. The misses are listed with [the other missed targets](../../docs/performance.md#faults), and no longer as a known issue.
