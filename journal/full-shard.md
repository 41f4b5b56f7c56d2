# A full shard refuses to grow

Witnesses that were killed above 400 MiB, and given records of 30,000 bytes without end, all died at once and again at each start.
With the rule out of reach (see the last section) that was 34 restarts in 20 s, no read served and no backup. With it (0241e20, 197da79)
the write after 147 MiB is refused, no witness restarts, every read is served and the backup succeeds.

All figures are from three witnesses on one busy 32-core virtual machine. A watchdog stood in for the kernel's killer, with
`GOMEMLIMIT` at 360 MiB. No run was inside a real control group. Each run fills, backs up, restarts a witness, and deletes; it fills and deletes three times.

| values | limit | records at each refusal | peak resident | killed |
|---|---|---|---|---|
| 30,000 bytes | 148 MiB, by memory | 5,156, 5,120, 5,096 | 371 MiB | none |
| 128 bytes, two shards | the same | 442,400, 157,200, 58,000 | 339 MiB | none |
| 30,000 bytes, disks of 400 MiB | 68 MiB, by disk | 2,387, 2,358, 2,341 | 232 MiB | none |

The second row shows a limit. A deleted record keeps its name and version, which is most of a small one, so after the
third round the shard stayed full. Only more memory or a restore mends that. Letting such records lapse needs a floor under all versions.

## What decides

These were weighed on paper, and only the last of each group was built.

**What a witness signs.** A quota in bytes would be exact, with no race between filling and stamping. But all nodes would have to agree on the
size to the byte, while each frees lapsed records when it likes, and every change of layout would change the rules. So a witness signs only
"full" or "no longer". The overshoot was 1 to 2 MiB.

**What it measures.** Resident memory and the live heap never fall after deletes, since the table keeps its pages. They also rise with unread
parts and locked names, so a reader's key could make a shard full. It counts written records, and three quarters of the most that they ever took in pooled memory.
It does not count the holes in the arena's pages.

**When it signs.** "I am short", from f+1, fails with f down: one small witness among the rest then dies, and the shard with it. So witnesses tell each
other who is short, and each signs when those that are up and have room are no majority. They then agree, which also tells them when the leader owes the change.

**Old notices.** Log time can stand still, and a leader can slow the log's age. A notice names a batch instead. It is void after the next change, or 1,024 batches.

**Pins.** A pin's writes are not known when it is drawn, and may not be refused once the home has decided. Refusing all pins in a full shard would stop
deletes and plain transfers across shards. Letting all through would let the shard grow without bound. So a pin is told, in its certified part, that its shard is full, and the client
checks the writes before it asks the home. A worker that goes on all the same loses that leg, as it would by writing a record that it holds shared.
Pins from before the shard filled could write anything, until they had to [reserve](pin-reservations.md).

The notices are a new section of a body, and the state is two new items of a checkpoint. A shard that was never full has neither, and never gives the new answer, so the rules keep their number.

## Cost

The replay gains two sums for each write. `BenchmarkExtend/ops=250`, eight runs of each side by side under a load average of about 100, had medians from
1,267 to 1,867 ns before and from 1,269 to 1,787 after. That shows no loss, and could hide one of a few percent.

## Values that grow step by step

Values of 4 KiB and more had left the arena, and 700 that grew to 64 KiB took 1.26 times the memory of those written at once. That looked mended, and was not:
5,000 values that grew to 4,095 bytes still took 12.3 times their size, since each size class kept what it had ever used. Slabs of 32 KiB that
return to a common pool when empty (11cbfa9) make that 1.8. Moving blobs to keep each class dense [has since replaced them](spent-ids.md#values-that-grow-45e2bdd).

## What would bound pins

A pin that was drawn before the shard filled may write 1 MiB, and 64 KiB to a record. A key may hold a million tickets, so one that hoards pins can add up to 61 GiB to a
full shard. An honest worker adds only the transfers that it has under way. No way of mending that leaves the lock rules as they are, so none was built [at first](pin-reservations.md).

| option | why not |
|---|---|
| Witnesses count each open pin at its most | 2,400 pinned records would make an empty shard of 148 MiB full, and the pins drawn before the notices land are as free as before. |
| The client asks again before its home decides | It binds only honest clients. |
| The shard warns the open pins as it fills | The home may have decided already, and the transfer would lose a leg. |
| Fewer pins for a key | A bound of 256 MiB is 4,096 pinned records, and killed workers have been tested with 45,000 grants each. It is a new rule too. |

The way that fits is to reserve. A pin may grow each record by 256 bytes, which the limit on tickets bounds. For more, the worker first sends the pin's shard a new operation with the bytes. That is refused
in a full shard, and otherwise charged to the key and counted as data until the pin ends. Writes beyond it are refused as a warned pin's are now. It takes a verb, an item of a checkpoint, new numbered rules,
a change to `models/commit`, and one more round for transfers that write long new values across shards.

## A wrong guess

The first run after the change still killed every witness, at 236 MiB, and the notices seemed not to get through. The reproduction added 256 MiB to `GOMEMLIMIT`
for a ballast that had since gone, so the nodes believed in 616 MiB and were killed at 400. A node can only go by the limit that it is given.
The runs since then came within 30 MiB of the watchdog with the collector held to nine tenths, so a node now sets that limit itself from its control group.
`TestWritersWithoutEndKeepWitnessesWithinTheirMemory` repeats the first row's first round on Linux, by the kernel's own high-water mark, and again after a restart.
In 20 runs, also on two overloaded cores, the highest peak was 377 MiB of 400. Go's limit is soft, so for a while it ran only on request. It [runs always again](eased-tests.md).
