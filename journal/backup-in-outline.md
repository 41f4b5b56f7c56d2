# A backup's ledger needs no values

## The problem

`backup` of 8 million records took 3.3 GiB, as much as a witness. It writes each chunk and batch to its file as they come, but it also loads them into a ledger.

## What the ledger is for

It finds a cut that halves no transfer, from what the sessions have cited. It counts the records, and shows a freeze. And its replay proves that the file can be restored, which is worth knowing on the day that it is made.

| option | why not, or why |
|---|---|
| No replay: copy the files, and trust the witnesses' signatures | Its memory would be constant. But only the rules know which frames were skipped, and so what was cited. The cut would need a second implementation of them, and a bad backup would be found at the restore. |
| Values in a mapped scratch file | It needs the disk twice over, and the replay's writes would go all over that file. |
| **Keep only each value's length** | Chosen. An entry has the value's hash, a part's root leaves the value out, and the limits go by lengths. Only an `Add` reads a value, and only up to 64 bytes. |

So an **outline** keeps values of up to 64 bytes, and shows zeros for the others. Every root is still compared, so a rule that reads a longer value cannot spoil a backup. Saving an outline is an assertion's failure.

## What it gained

Each is one run on a busy machine, against three witnesses.

| records | value | before | after |
|---|---|---|---|
| 2 million | 128 bytes | 1,059 MiB, 4.4 s | 759 MiB, 4.2 s |
| 500,000 | 1,024 bytes | 1,028 MiB, 3.7 s | 398 MiB, 3.9 s |

Eight million records of 128 bytes took **2,208 MiB** and 16 s, in one run on a quiet machine, just after an import and a peek.

That is about 250 bytes a record and 280 MiB besides. Of the 250, 192 are the record with its last entry, which a replay does need. `export` and `restore` still hold the values.

**Peeks came later, and at first hashed values.** That was [a bug](bugs/backup-blames-a-peek.md). If a root differs in an outline, the backup starts again with whole ledgers, and only those accuse.
