# Frames by name on full links

## The problem

With five witnesses a write crossed the leader's link eleven times: from its client, in five offers and in five batches. [Late offers](relays.md) remove the offers only while batches are prompt.
On a full link they are not, so every write is offered, and [honest leaders lost one epoch after another](bugs/small-writes-storm-epochs.md).

A what-if in the simulator changed only what links charge, and showed that the copies are the cause. Cells give epochs lost, and writes saved of 2,000.

| what-if | 200 KB a second | 100 | 50 |
|---|---|---|---|
| as it was | 3, 515 | 9, 101 | 0, 2 |
| a lane for control messages | 4, 329 | 4, 101 | 0, 0 |
| a fixed credit of 4 KiB | 0, 589 | 1, 307 | 2, 104 |
| frames by name | 0, 1,997 | 0, 1,994 | 0, 1,761 |

It assumed that a sender knows who has each frame. That is the hard part.

## Who may guess

A name that its receiver cannot use costs a round trip, and witnesses hold batches meanwhile. A key that only relays could impose that on everybody. These were weighed on paper:

| choice | why not |
|---|---|
| Always name, or name above some size | Distant witnesses would pay a long trip whenever any key chose. |
| One witness sends the frame, and the others its name | A key can leave that witness out. |
| Name only the frames of keys that have behaved | One late frame of a shared key would bring all the copies back, just when the link is full. |
| Start a named frame's tolerance later | It weakens P8. |
| Send nothing while the link has a backlog | The leader would not learn who has a frame, and the next message would have all that had waited. |

So **a witness names frames only after a backlog has outlasted a round trip,** and for 5 s from then. A whole offer would be later than the question and its answer.
**The leader never guesses.** It leaves a frame out of a batch only for a witness that has offered it, and only on such a link. Links with room carry what they did.

A cheat can feign a backlog, and gains nothing. A name holds batches and starts the second of patience as a whole offer does. It does not show that the leader had the frame,
so once the log shows that the leader has had the name, the witness sends the frame unasked.

## What each step gained

Eight clients write 400 KB a second to three witnesses for 10 s, in the simulator. Each row adds to the one before, and is one run.

| change | 400 KB a second | 200 | 100 |
|---|---|---|---|
| none | 0, 1,627 | 4, 560 | 9, 97 |
| names in offers and batches | 0, 1,993 | 0, 905 | 5, 106 |
| the leader waits up to 50 ms for full links to drain | 0, 1,996 | 0, 1,316 | 3, 242 |
| and then takes only offers | 0, 1,996 | 0, 981 | 0, 1,074 |
| small batches, and no early detour for a name | 0, 1,996 | 0, 1,860 | 0, 500 |
| a link stays full for 5 s in place of 1 | 0, 1,996 | 0, 1,943 | 0, 766 |

Names alone were not enough, which was a surprise. The leader cut each batch before the names had come, so its frames went whole. And each time that a link stopped counting as full, the copies came back and the queue with them.

- **A fixed small batch while links are full** was replaced by the halving that batches already had. One backlog in a burst would have capped a fast shard for 5 s.
- **Forgetting the backlog with each epoch** made a failover on full links cost 2 to 8 epochs. It now costs 1 or 2.
- **A whole offer behind a named one** of its session had an honest leader blamed for knowing a frame that it could not yet stamp. A second reader found that. The earlier ones now go whole with it.
- **Looking at the link only when offers leave** took two busy instants for a lasting backlog. A witness now looks in every turn once it has seen one.

## Real processes

Two coordinators were behind one shaped link with a queue of 50 ms, and three witnesses beyond it. Eight clients made 200 writes of up to 4 KB and 200 reads a second for 25 s, with deadlines of 5 s.
Each cell is one run on a busy machine, side by side with its pair: calls answered, their median, and epochs lost.

| link | before | after |
|---|---|---|
| 16 Mbit/s | 69%, 1,057 ms, 3 | 100%, 31 ms, 0 |
| 12 | 68%, 1,235 ms, 2 | 100%, 67 ms, 0 |
| 10 | 3%, 4,325 ms, 22 | 65%, 924 ms, 6 |

So the limit has moved, and the bug stays open beyond it. Clients' own copies, and the standby's copy of the log, still cross whole.

## Overload

In the simulator's tests of overload, where thin links set the capacity, that rose 2.4 to 7 times, partly because fewer batches spend less on headers. Those tests offer three times the capacity, so they became harder.
With batches of at least 8 KiB, one fell to 69% of its new capacity, against a target of 70%. Frames that wait are offered meanwhile and then cost little, so a lower floor now pays.
Each cell has the worst 2 s on four bandwidths.

| least batch | writes of 400 bytes | 1,000 | 4,000 |
|---|---|---|---|
| 8 KiB | 88 to 152% | 69 to 92% | 78 to 101% |
| 6 KiB | 104 to 126% | 82 to 92% | 49 to 82% |
| 4 KiB: **kept** | 145 to 198% | 93 to 113% | 63 to 77% |
| 2 KiB | 155 to 224% | 57 to 111% | 49 to 64% |

The last column is [an open bug](bugs/overload-collapse.md), which was at 34% of a seventh of the capacity. It is near its target by chance, and not mended.
