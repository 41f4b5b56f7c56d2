# An agent mixed two moments in a Get across shards

The manual admitted this one, but a sum that never existed is a wrong answer. No release had agents on the network.

**How it shows.** Two accounts in two shards hold 100 each. An agent reads the first and lets it go. A transfer of 25 passes, and the agent reads the second. The worker gets 100 and 125, each with a true proof.
An `Apply` across shards could rest on such a value too, for a record that it did not write.

**Cause.** The checks showed that each value was later than the call, and nothing about the order of two shards' logs.

**Options.**

| option | why not, or why |
|---|---|
| The worker reads twice, and compares versions | It never ends on a busy record. |
| The worker takes shared locks, and ends them with an empty commit | It needs no new check. But a slow worker keeps writers waiting, and a dead one does so for its lease. `Acquire` takes 256 records where `Get` takes 4,096, and an `Apply` is not helped. |
| The commit's nonce is a hash of the grants' entries or headers | A provider that helps the agent can know both before they are certified. |
| **The commit's nonce is a hash of the grants' certificates** | Chosen. A certificate has a signature that only a witness can make, so it is as good as a nonce that the worker drew after the last grant. The agent needs no word from the worker, and the log's rules do not change. |

**Fix.** For a worker that checks, an agent holds every shard of a `Get`, and ends each with an empty commit under that nonce. An `Apply` across shards commits under it too. If a call leaves any record unwritten, every leg needs that commit's echo.
The last shard must be held as well. If it were read in passing, nothing would show that this came after the first shard's grant.

**Cost.** Such a `Get` takes one more round, and its proof has an end for each record. An `Apply` with an unwritten record is unknown if the witnesses had to finish one of its pins.

**What is left.** An `Apply` that writes all its records needs no echo, so that it keeps its proof in that case. A lying agent can write its shards one after the other, as it can make any write of its own.

**Tests.** `TestAGetAcrossShardsIsProvedOnlyIfItsValuesAreOfOneMoment`, `TestAnAgentProvesThatItHeldSeveralShardsAtOneMoment`, and nine cases in `calls.json`, which all four languages run.
