# Forgetting deleted records

A deleted record used to keep its name and version for ever, in about 220 bytes. On real nodes of 128 MiB, a worker that made records under new names and deleted them again filled the shard for good.

Now a deleted record is forgotten once the retention has passed, and reads as version 0, as in etcd. A new record starts above a **floor**, which is at least every version that the shard has forgotten.
That gives up two old promises: `Version` counts writes, and `IfVersion(0)` means "never existed". The proof below shows that something had to go.

## The first attempt

Once a shard had been full, its deleted records lapsed like names that were only locked. Every new chain then started at the shard's count of tickets, which is above any version and token that it has given out.
So versions never repeated, tokens rose, and each write still added one, which is all that a worker checks. On real nodes, the case's 300,000 records came and went. Then:

| call, on a name that had never been written | answer | the manual's |
|---|---|---|
| `Put(name).IfVersion(0)` | `a condition does not hold: "brand-new" is at version 600001, not 0` | it is written |
| `Put(name)`, and then `Result.Version` | 600003 | 1 |

The first tells a program that a payment which it has yet to make is made already. The settlement example opens its accounts so. It was reverted: a refusal that loses nothing had become a wrong answer.

## Why no design keeps both promises

The manual said that `Grant.Version` is the number of writes, deletions included. So it is 0 just for a name that was never written. It cannot fail, and a released client decides `IfVersion` across shards from it.

Let all the shard's nodes have M bits of memory and disk between them, and let the shard take new names and their deletion for ever.

1. There are over 2^2000 names. So for n of M/1000 or more, there are more than 2^M sets of n names.
2. Write and delete the names of one set, for each set. Two sets A and B then leave the same state. Some name x is in A and not in B.
3. Now lock x. The shard does the same in both histories. Version 0 is wrong after A, and any other is wrong after B. So it must refuse, or answer wrongly in one.

Refusing only where it is unsure does not help. A state may say 0 for no name of any set that leads to it. If it refuses a share e of all names, those sets lie within that share, and are at most e^n of all sets.
The 2^M states must cover all sets, so some state has e of at least 2^(-M/n). That tends to 1 as names come and go: in the end nearly every new name is refused, which is this bug.

Neither step assumes anything about floors, filters, digests, timing or pressure. Nor can a shard forget only for programs that ignore versions, since the program that asks may come later.
Keeping the names with the workers, or in an archive, only moves M, and makes a grant wait for whoever has them.

## The options

| a forgotten name | then |
|---|---|
| starts again at version 1 | A stale `IfVersion(2)` can overwrite a later record of the same name. |
| reads as the floor, always or if a Bloom filter has it | `IfVersion(0)` fails for names that are new, as in the first attempt. |
| is kept as a digest, a route and a version, in some 40 bytes | The shard lasts five times as long, and is then full for good all the same. |
| was deleted by a call that also gives up its version | Nothing is wrong, but no existing program is helped. |
| **reads as 0, and is written above the floor** | No version repeats, and "create if absent" works. A job that must never run twice needs a `Once` id. |

## How it is built

**The entry carries the floor.** A worker checks that its write made exactly the version that it should, and a proof of an `Apply` derives that version from the entry before. So the floor must be in every entry up to the first write.
An entry fills two blocks of SHA-256 exactly, and a ninth word would cost every grant a third block. A summary has either a version or a floor, so they share a word, and its top bit says which.
Deriving the version from the ticket would have needed no field, but a new record would then never have version 1, even in a shard that deletes nothing.

**The floor comes from marks.** Nodes free lapsed records at different times, so freeing cannot raise the floor. The ledger keeps the highest version of any deletion, and notes it 256 times in each retention, with a batch that is certified by then.
The floor is the note that has just outlived the retention. It may be higher than needed, if a deleted record was written again. The marks of `Once` ids would have served, but they last a minute longer.

**Reads do not prolong a deleted record,** or a poller would keep it for ever. Open tickets do, so a holder's version never changes under it.
A node may free a record only if no undo can need it. A record that is used past its time is therefore dated just after the last lapsed batch, which needs no second field.

**The sweep follows the log's age.** It used to follow new chains, but a full shard begins none: a table of 3 million records would have taken six retentions. It now also covers 100,000 slots a second, in shards that have forgotten anything.

Records that were deleted under older rules, or before a restore, are found by one scan in the first batch of rules 3.
