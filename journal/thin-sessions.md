# What a crowd's sessions cost a replay

With 16 clients a session is always in the cache, and its costs are shared by many grants. With 25,000, each grant comes in two frames, and each frame's session, quota,
requests and parts are cache misses, one after another. A grant then took six to eight times as long. A study put 25,000 clients at 120,000 grants a second at 1.4 to 1.6 cores of the one replay thread.

## Options

| | the study's cores, at that load | |
|---|---|---|
| Fetch sessions in groups, find them without a map, and keep a key's first second out of its map | 0.85 to 0.88 | the start of what was built |
| The rules touch three lines of a session, and another thread builds stamps, parts and the tree | 0.32, and 0.36 for the other thread | It had no undo, no checkpoints and no limits for keys. |
| **Every walk over a batch's sessions fetches them in groups, and parts are hashed together** | below | |

The second was not built as it stood. A key's limits need the size of each part and of all that is unacknowledged before the next frame runs, so most of a session cannot leave the
rules. The next batch cannot begin without this one's root, so a sealing thread would shorten no round. The [lanes](lanes.md) already share the sealing of a large batch.

## What was done

- A frame's session is looked up once, where it had cost five map operations. A table of hints makes the look-up one load, whose misses overlap.
- Admitting, booking, running, charging and sealing each fetch what they need for 64 sessions together. A session's fields are ordered by who reads them, and an operation touches three or four of its lines.
- The hashes of all parts, and each level of the trees, are worked out [together](replay-rebuilt.md).
- Settling a batch visits only the sessions that have room to give back.
- A quota whose sessions were all heard in one second has no map. For a key with one session that saves more memory than the hints take, which is 64 to 128 bytes a session.

## What it gained

`BenchmarkExtend` with 250 operations a batch and a key for each session, timed [in turns](replay-rebuilt.md#how-it-was-measured) with the starting commit. The times include sealing.

| | 2,000 sessions | 25,000 |
|---|---|---|
| the start | 1 | 1 |
| hashing together, and the other steps for records | 0.91 | 0.95 |
| one look-up for each frame, fetching before admitting and booking, and the quota without a map | 0.65 | 0.52 |
| the hints, and fetching before running, charging and sealing | 0.61 | 0.47 |
| the end | 0.59 | 0.44 |
| µs a grant on that busy machine, before and after; 16 sessions took 1.3 and 1.2 | 5.8, 3.4 | 8.5, 3.7 |

At 120,000 grants a second that is 0.45 of a core for 25,000 clients, where the study's two threads took 0.68 together. The two were timed on different days.

What is left is a third fetching, a seventh hashing and a seventh fresh memory for parts and results. A session still has 13 lines, of which an undo copies seven.

## Wrong guesses

- That a session which has been fetched stays in the cache for its batch. With 250 sessions on a busy machine it was gone again by the next pass.
- That look-ups in a Go map would overlap in a tight loop. They were a tenth of the replay.
