# Finding a spent id with one look

## The problem

[The first table](spent-ids.md) tried every bucket, and a bucket held 2 million ids at most. A look-up took 3 µs with an hour's ids at 11,000 a second and 23 µs with 12 hours'. A day's would take 45 by arithmetic, more than the ledger's thread has.

## Options

Only the last was built. The others' figures are by arithmetic, at 100 ns for each large bucket.

| option | a look-up among a day's ids | why not |
|---|---|---|
| Buckets of up to a third of all ids, cleared ahead in pieces | 0.5 µs after a load, and up to 4 during the first day | A table that grows leaves about 40 buckets behind. Larger steps pass 48 bytes an id. |
| A filter in front of the buckets | one miss | It cannot forget, so it needs generations too. |
| Extendible hashing with one-byte tags | one miss | A split must fetch each id for its hash, and giving memory back needs merges. |
| **One index in 4,096 shelves, whose cells keep 28 bits of the hash** | one or two misses | |

The first page had rejected one index, since "it needs a deletion for each id, or a rebuild". But a rebuild of one shelf reads only its own cells, in order. A cell has its id's number, so lapsing is still one number that moves.
A shelf is rebuilt when it is four fifths full, to fit the ids that are left. While the index has over two cells an id, each batch that settles also rebuilds a few.

No checkpoint has the index, so nothing that is stored has changed.

## Figures

`BenchmarkFindID` looks up one new id at a time, with the two hashes of its name. These are from a crowded machine (Intel, 4 cores), once each.

| ids | a look-up, ns: before, now | adding one, ns | the index at a load, s |
|---|---|---|---|
| 40 million | 920 to 1,130; 520 to 630 | 150 to 195; 300 | 0.35 to 0.42; 0.42 |
| 200 million | 4,610; 600 | 195; 410 | 2.2; not timed again |

**A day's 950 million take 0.61 to 0.64 µs,** in three runs. That was an index of their size, as full as it gets, with made-up cells and no ids behind them. `BenchmarkFindID` with all 45 GB did not finish in the 55 s that we gave it on a larger machine.

**The price is a pause.** At that size a shelf takes 5.4 to 5.9 ms to rebuild, and its batch waits. By arithmetic, at 11,000 ids a second all shelves come due within about 12 minutes, once in nine hours, which is six pauses a second. With an hour's ids a pause is a 24th as long. More shelves would shorten it.

Adding is dearer by itself, since it is a miss on a small page. In a batch the look-up has just fetched that line.
A recorded log of `Get` and `Apply`, half of them transfers with an id, replays in 0.93 of the time, though it has only 300,000 ids. An hour's ids take 43 bytes each, where they took 40.

## What failed

- Building the index with each core reading all ids, for its own shelves, took 1.35 s for 40 million. Listing the cells first and placing them afterwards took 1.0, and sharing out the ids as well changed nothing.
- The cause was `maphash.Comparable`. It copies its 12 bytes and loads 16, and that load waits for every earlier store, each a cache miss. `maphash.Bytes` reads them in place, and gave 0.42 s.
