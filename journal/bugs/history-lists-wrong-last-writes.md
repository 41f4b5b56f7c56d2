# `history --key --last N` could list the wrong writes

An independent test of the operator's tools found it by reading, with the three small faults below.

**How it showed.** A key wrote to a shard between a transfer's decision and the transfer's write there. `--last 1` gave the transfer, though the listing dates it earlier.

**Cause.** Each shard's writes were cut to N in the order of the log, and only then [dated by their decisions](until-keeps-listed-write.md) and sorted.

**Fix.** A write is dropped early only if N later ones cannot turn out to be earlier. The cut to N comes after the sort.

**Test.** `TestTheLastWritesOfAKeyAreTheLatest`, which failed before.

**Cost.** The writes since a listed transfer's grant stay in memory.

| also | fix | test, which failed before |
|---|---|---|
| `audit --job` did not find a job, and kept quiet about a gap or a stalled shard. | Its error names them. | `TestAJobsSearchReportsGapsAndForgeries` |
| `verify` showed a grant of a record with no value as "0 bytes". | It says "no value". | `values.txtar` |
| The state that `audit --archive` leaves to resume from stayed outside `archive --size` for ever. | `archive` deletes it when it starts. | `TestTheStateThatAnAuditLeftDoesNotStayBeyondTheSize` |
