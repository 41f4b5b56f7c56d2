# emptied-shard-stays-full

**Open.** Found from the journal, and then shown on real nodes of 128 MiB. A worker that makes small records under new names and deletes them again fills the shard for good. Only more memory or a restore ends that.

**Cause.** A deleted record keeps its name and version, in about 220 bytes.

**Why it is not fixed.** `IfVersion(0)` passes just for names that have never been written, and a version never repeats. To answer that for every name, a shard must tell the set of deleted names from any other set, which takes memory in proportion to it. So no ledger of bounded size keeps both that promise and "a full shard reopens". These ways to give one up were worked through, and none was built:

| a forgotten name | then |
|---|---|
| starts again at version 0 | `IfVersion(0)` lets a deleted payment be made again, and a stale `IfVersion(n)` can pass. Those are wrong answers. |
| starts above the highest forgotten version | So must every name that was never written, since the shard cannot tell them apart. `IfVersion(0)` then fails for new records, for good. |
| shows version 0, and jumps on its first write | Clients, proofs and both verifiers check that a write adds one, so released clients would accuse an honest leader. `IfVersion(0)` still passes twice. |
| is kept in a Bloom filter, and starts high if it is found there | As the second, for a share of new names that grows to all. Records that were deleted under rules 1 need a scan of the table in one batch, seconds on a large shard. |
| is kept as a digest of 8 to 12 bytes | Every promise holds some twenty times longer, and then the shard is full for good all the same. |

Today's failure is a refusal that loses nothing, with two remedies. Each of the first four swaps it for wrong or lasting answers that no operator has chosen. A fix needs a choice in the API, such as a deletion that also gives up the version.
