# Spent `Once` ids

An id was a record for its whole retention: 287 bytes, so an hour at 11,000 a second was 11 GB on every node. It also said only "committed". An id
that was used again for other records read as a job that was done, and a refused `Apply` had nowhere to leave its outcome.

## The memo (a461566)

The id's value is 12 bytes: the outcome, and short digests of the names and the changes. They guard against mistakes, not against a worker, which can spend any id that it may lock.

- Held locks leave the changes blank, since a call does not know them when it asks. Modes are left out too.
- A call that names no record fits any memo. Programs use `Acquire(Once(id))` to ask about an id, and one of our tests did.
- A look carries the job's memo and gets spent, refused or reused, so an outcome keeps its 10 bytes.

## The table (022047b)

The buckets have since been [replaced](ids-in-one-look.md).

Ids are numbered as they are written, which is the same on every node, and kept in pages of 32 bytes each. A bucket indexes a range of numbers and never
grows. So an undo cuts off the end, a snapshot needs no copy on write, a share is every nth page, and lapsing moves one number. These were only reasoned through:

| option | why not |
|---|---|
| a bucket for each span of time | Its size is not known beforehand, so it grows, with a pause. A look-up tries every bucket, so they are few, and ids outstay the retention by a sixteenth. |
| one index | It needs a deletion for each id, or a rebuild. |
| a date in each id | With the unused ends of the buckets it comes too near 48 bytes. Marks give the age by number. |
| a repeat prolongs the id, as before | Each redelivery would cost another entry. The promise counts from the first commit, and an open ticket keeps the memo in its record anyway. |

`BenchmarkAnHourOfIDs` has 40 million ids, and spends 100 in each batch. The 32-core machine had a load of 60 to 190 from other work.

| | |
|---|---|
| memory | 1.52 GiB, 40.4 bytes an id |
| a batch | 0.33 ms at the median; the worst of 24,200, in which a bucket came and pages went, 1.25 ms |
| a load from memory, one thread with a look-up of the page for each id | 5.4 s |
| with pages walked in order, prefetching and a goroutine for each bucket (b1577fd; not measured apart) | 0.67 s |
| as records, at the 530 ns that each then took to load | 21 s, by arithmetic |

`BenchmarkExtend`, which has no ids, had medians of 1,157 to 1,637 ns a grant before and 1,176 to 1,586 after, in four pairs side by side.

**A wrong guess.** A look-up took 1 µs over some 20 small buckets, and I blamed the branches of linear probing. Groups of eight tags that are compared at once (45e2bdd) took
just as long: the profile then showed the time in the first load of each bucket, which below 4 MiB has no huge page. The groups stayed, since they cost no more. A filter in front of the buckets was not tried.

### An hour of ids on a running cluster

Three witnesses and two coordinators started together under `up`, from a checkpoint with 3 million records of 128 bytes. The ids were put into the checkpoint
directly, and old ones were then refused as done. The files were in the page cache, and the load was about 25.

| | no ids | 40 million |
|---|---|---|
| a node's resident memory, MiB | 1,310 to 1,450 | 2,820 to 3,050 |
| checkpoint, MB | 827 | 2,108 |
| until `ready`, s | 2.8, 1.6, 1.8 | 3.8, 3.8, 3.9 |

So the ids take 1.5 GiB, which meets the target, but **the start is 2 s slower, which misses it**. With a third of that data in one process, ids add 0.07 s to checking
the file, 0.4 s to reading it and 0.12 s for their index. Most of the 0.4 s is the copy into fresh pages.

| tried | reading a million records and 13 million ids, s |
|---|---|
| as it is | 0.9 to 1.2, against 0.5 without ids |
| ids in runs of huge pages, which other cores bring in | 1.0 to 1.5 |
| ids and records mixed in the checkpoint, so that reading and entering overlap | 1.2; with huge pages no better than those alone |
| huge pages alone (1c5f082) | 0.8 |

The last was taken back (6042ede). With five whole nodes starting at a load of 90 to 120, it took 7.2 and 6.9 s against 4.5 and 5.5. My guess is that the kernel had to compact
memory for them, which I did not check. A start that is no slower would have to serve while the ids load, or map them from a file of their own. Neither was tried.

**Left.** Every checkpoint writes all ids again, 1.3 GB for that hour. A checkpoint is due after half its size in log, so a start after a crash can also have more to replay than without ids.

## Names that were only locked (022047b)

They lapsed only by a count, so the last 131,072 of a burst stayed for good, and with them those that the sweep had not reached. Time now wears the same counter, which also
paces the sweep. After a million names under a retention of 20 s, a witness had 161,000 records, and 45 s later 1,001. The table keeps its pages for reuse.

## Values that grow (45e2bdd)

In `TestValuesThatGrowLeaveNoSpaceBehind`, 3,000 values grow by twelfths to 4 KiB, and one in ten stops on the way.

| arena | times the values' size |
|---|---|
| a free list for each size class | 11.1 |
| slabs that return to a common pool when empty (11cbfa9) | 2.4: one value that stays keeps its slab |
| each class kept dense, by moving its last blobs into its holes | 1.24 |

Moving at each release would pull names and values from under a job that is reading them, so blobs move when a batch settles. The map of long values and a snapshot's copies of records also
hold addresses. Both follow the move, and the second has a test of its own.
