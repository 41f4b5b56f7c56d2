# Spares after an outage

**Problem.** We killed every node of eight shards with 30 million records, [on separate machines](limits-on-separate-machines.md#faults), and started them 2 s later.
The first grants came after 5 s, but the shards then served a fraction of their load for 9 s more. The coordinator whose log we read had begun to copy six shards that it was a spare for.
It grew to 13.5 GiB, and the median coordinator took in 189 MB a second beside the shard that it led. One with the memory that [the manual](../docs/shards.md#coordinators) asks for would have been killed.

**Cause.** A witness lets a coordinator rest once two before it can be relied on. One that is behind counts for a minute, but only from when it was last ready or resting.
Coordinators keep no log, so after an outage all come back behind, and none counted. It needs no restart of the witnesses: a power cut at the provider does the same.
The simulator's restarts never met this, since their logs were under the 2,000 batches within which a coordinator counts as ready.

| option | |
|---|---|
| A witness that starts gives everybody the minute. | It leaves the provider's power cut as it was. Not built. |
| Everybody who comes back gets the minute. | A stand-in that is ready would rest while the one that it stands in for is still behind. Not built. |
| **They get it only against a spare that is behind too.** | That spare has more to copy than they have, so calling it gains nothing. |

One spare is still called for each shard, since the leader that failed does not count until it has been ready for 10 s. That is within the manual's memory.
`TestAnOutageCallsOnlyOneSpare` had all three spares following before the change.
