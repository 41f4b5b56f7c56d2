# emptied-shard-stays-full

**Open.** Found from the journal, and then shown on real nodes of 128 MiB. A worker that makes small records under new names and deletes them again fills the shard for good. Only more room, or a restore with `--forget-deleted`, ends that.

**Cause.** A deleted record keeps its name and version, in about 220 bytes.

## What was built

Once a shard had been full, its deleted records lapsed like names that were only locked. Every new chain then started at the shard's count of tickets, which is above any version and token that it has given out.
So versions never repeated, tokens rose, and each write still added one, which is all that a worker checks. On real nodes, the case's 300,000 records came and went. Then:

| call, on a name that had never been written | answer | the manual's |
|---|---|---|
| `Put(name).IfVersion(0)` | `a condition does not hold: "brand-new" is at version 600001, not 0` | it is written |
| `Put(name)`, and then `Result.Version` | 600003 | 1 |

The first tells a program that a payment which it has yet to make is made already. The settlement example opens its accounts so. It was reverted: a refusal that loses nothing had become a wrong answer.

## Why no design keeps both promises

The manual says that `Grant.Version` is the number of writes, deletions included. So it is 0 just for a name that was never written. It cannot fail, and a released client decides `IfVersion` across shards from it.

Let all the shard's nodes have M bits of memory and disk between them, and let the shard take new names and their deletion for ever.

1. There are over 2^2000 names. So for n of M/1000 or more, there are more than 2^M sets of n names.
2. Write and delete the names of one set, for each set. Two sets A and B then leave the same state. Some name x is in A and not in B.
3. Now lock x. The shard does the same in both histories. Version 0 is wrong after A, and any other is wrong after B. So it must refuse, or answer wrongly in one.

Refusing only where it is unsure does not help. A state may say 0 for no name of any set that leads to it. If it refuses a share e of all names, those sets lie within that share, and are at most e^n of all sets.
The 2^M states must cover all sets, so some state has e of at least 2^(-M/n). That tends to 1 as names come and go: in the end nearly every new name is refused, which is this bug.

Neither step assumes anything about floors, filters, digests, timing or pressure. Nor can a shard forget only for programs that ignore versions, since the program that asks may come later.
Keeping the names with the workers, or in an archive, only moves M, and makes a grant wait for whoever has them.

## What is left to choose

| a forgotten name | then |
|---|---|
| starts again at version 0 | `IfVersion(0)` lets a deleted payment be made again. The owner can choose this, with `--forget-deleted`. |
| starts above a floor, always or if a Bloom filter has it | As above, for all new names or for a share that grows to all. |
| is kept as a digest, a route and a version, in some 40 bytes | The shard lasts about five times as long, and is then full for good all the same. Each deleted record's hash chain is cut, and checkpoints and backups change. Not built. |
| was deleted by a call that also gives up its version | Nothing wrong, since the program has chosen. That is a new feature, and helps no existing program. |
