# Freezing what rules 4 did

No stored log had rules 4, and the ledger's replay is about to be rebuilt. The logs of earlier releases reached 78% of the ledger's statements, and 8 of the 72 in `swamp.go`.
So 7f80ba02 wrote a fixture, [in the way of rules 2](fixture-of-rules-2.md): a copy of its ledger wrote down what its tests and its simulator played, and the unchanged release replayed that and added its states.

## What is new in the method

| change | why |
|---|---|
| A log keeps its undone batches, and the replay undoes them too. | Many tests undo the very batch that they are about. Earlier logs lost those, and never ran `Undo`. |
| The log of a ledger that a test has loaded is joined to the log that led there. | Otherwise no replay both makes a stall or a place in line and then uses it. |
| A log has up to eight states, and is replayed to its end from each. | A field that a loader drops may matter only much later. There was one state. |
| The logs are one zstd stream. | They share keys and cluster files: 140 MB take 5.7 MB. |
| Logs are also chosen by the changes to the ledger that they notice. | See below. |

## What the logs reach

Statements of the released ledger, of 4,155:

| logs | count | statements |
|---|---|---|
| earlier releases | | 3,221 (77.5%) |
| `ledgers.tar.zst`, from the ledger's tests | 242 | 3,582 (86.2%) |
| with `ledgers-more.tar.zst`, of which 33 were written for the purpose | 309 | 3,627 (87.3%) |
| all releases together | | 3,647 (87.8%) |

`swamp.go`, `fillers.go`, `places.go`, `expiry.go` and `deadlines.go` are reached in full, and `narrow.go` but for one statement. Of the 528 statements that the logs of rules 4 miss,
424 are in the files for views, the change feed, cuts, restores and snapshots under change, which no replay calls. The logs of all releases replay in 3 s on four cores.

**Each rule of rules 4.** A statement can be reached without deciding anything. So `switches.py` turns off one use of a feature of rules 4 at a time, and there are 36.
The first file failed for 33. It missed the period of `FillersStopFirst`, and two uses of `UndatedIDsKept`. With the second file, all 36 fail.
`SignedTurns` is not the ledger's. The claim in `clusters.tar.zst` is made under it.

**Every other condition.** `mutate.go` forces one condition, or one side of `&&` or `||`, at a time. That gives 1,487 mutants in the files that decide results.
The logs of rules 4 notice 1,009, and with those of rules 2 and 3 they notice 1,055, or 71%. Each mutant got a few seconds of the quickest logs that reach it, so these are lower bounds.
Many of the rest change no result, such as a shortcut or a check for damage. They were read in part, and not counted by kind.

## What the logs do not hold fast

A rebuilt ledger needs other tests for these.

- What a batch gives beside its root and grants: `Dating`, `Pinched`, `Orders`, and a part's `Lease`, `Barred` and `Carrier`. No stored log depends on them, but live nodes do.
- Limits that take hundreds of MiB to reach, and most of the thresholds in `allowance.go`.
- Some terms of `noteGrowth`, the patience of a place in line, and a stall or a waiting job at a set's stop.
- Some of what rules 2 and 3 did where later rules differ: the start of deletions at an upgrade, the traces of rules 2, and that rules 3 kept no gaps or growth. The log of rules 1 was not among those tried.

## Wrong guesses

- *Coverage is enough.* The first file reached 69 of the 71 statements in `fillers.go`, and yet in the first count nearly any term of `noteGrowth` could be dropped. Those sums show only in a full shard, in how many
  records the other keys may still add. Seeded logs that fill a shard again and again, and count that, notice about half of those. Seeded reservations did the same for `places.go`.
- *The simulator adds much.* Of several hundred of its logs, two reached code that the ledger's tests and the logs written by hand did not.
- *Some simulated logs do not replay.* Fifty-odd ended in a wrong root. A leader adds the grants to a body after the ledger has run it, so the recorder had none. With them, every one replays.
- *A mutant that 2 s of logs miss has survived.* The first count included each process's start in those seconds, so it tried only the smallest logs.

## The clusters

They are made as for rules 3, by real nodes. New are the ids of `Update`, `put`, `add` and `run`, a script that had failed, a job with two ids, a narrowed and a revoked key, a freeze, and a restore to three shards that has worked since.
The second verifier reads no fixture of an earlier release, only the published vectors, and that is unchanged.
