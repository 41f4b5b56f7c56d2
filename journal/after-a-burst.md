# Catching up, refilling and starting after a burst

## The problem

With 3 million records and the main job's load, three faults still cost seconds. A witness that had missed a burst of 10 s stopped grants for 3 to 7 s if it was needed 10 s later.
An empty witness took 28 to 30 s to rejoin over a link of 60 MB a second. A cluster that was killed after a burst took 10.7 s to serve. The targets were 100 ms, 20 s and 7 s.

## The rooflines

We killed a cluster at the end of a burst, and timed each stage alone on its disks. The ranges run from a quiet moment to a busy one, on one shared machine.

| stage | cost |
|---|---|
| checking the files | 0.2 to 0.6 s |
| loading a checkpoint of 830 MB | 0.65 to 1.8 s, and 3.4 when four loaded at once |
| replaying a grant, which is 75 bytes of log | 0.93 to 1.6 µs |

| fault | the least work | at best |
|---|---|---|
| a witness returns | the burst's 4 million grants, and 120,000 more each second | 4.2 s, or 7.9 on a busy machine |
| a refill at 60 MB a second | 830 MB, and the log since its checkpoint began | 14.5 s for the copy alone |
| a start | the log after the third newest of five checkpoints. Four had 4.3, 5.1, 7.0 and 7.3 million grants | 0.9 s, and 0.93 s for each million |

## A refill

These are three witnesses, a coordinator and 120,000 grants a second on 4 cores, with 60 MB a second to the empty witness.

| | the copy | the replay | good after |
|---|---|---|---|
| before | 17 s | 13 s | 30.2, 30.2 and 27.9 s |
| a window, compression, and no batches from the leader | 11.3 s | 11.4 s | 23.1 and 21.3 s |
| and a fresh checkpoint | 12.7 s | 5.6 s | 18.6, 15.7 and 16.7 s |

The first three steps were timed only together. By arithmetic, compression gives 3.2 s of the copy's 5.7, and the other two the rest.

- **One stream.** A checkpoint came one reply at a time, and a timer doubled the replies. It now has the window of a live snapshot, 8 MiB, and one piece of code receives both.
- **Compression.** The values were random. S2 left 78% of a checkpoint, at 800 MB a second. Its better mode left 74% at 280, and Zstandard 59% at 81, which would take most of a core from the source and slow any faster link.
  The log would shrink to 68%, but its replay is slower than such a link, so it stays plain. So does a live snapshot, which its sender makes in the core's turn while the shard waits.
- **No batches to a witness that is over 1,024 behind.** It dropped them anyway, and they took 9 MB a second.
- **No wait for the newest checkpoint.** The copy begins at once, and starts over if a witness names a newer one. That deleted a second timer.
- **A fresh checkpoint.** If the first 16 MiB come more slowly than a checkpoint is written, the witness asks its source to begin one, and reads that while it grows.
  On a faster link the old one is better, since it comes in 2 s and a new one takes 6.2. The last chunk is served only after the commit, so the batch is certified and its signatures are checked.
  A coordinator gets none, or it could keep every witness writing.

Reading a file that may be abandoned showed a hazard. Two checkpoints of one batch list their records in different orders, and a reader named them only by the batch. An offset now carries 30 bits of the file's salt.

**We guessed wrong** that a fresh checkpoint was worth only 2 to 3 s, as [an earlier page](start-after-a-kill.md) had. Both counted the log's bytes on the link. The new witness was short of processor time, so it gained about 5 s.

### Why a shard is still read from two places

The aim was one way to copy a shard. There is one stream now, but a leader that the shard waits for still reads witnesses' memory, and everybody else a file. Neither can replace the other:

| only | fails when |
|---|---|
| memory | records change faster than the link takes them. With values of 1 KB, 120,000 grants a second and 60 MB a second, the source would have to keep about 700 MB more. A witness that is still loading could serve nobody. |
| files | no standby is ready. Writing one takes 6.2 s, and an old one leaves seconds of log, where holders have 3.5 s. Files of different witnesses also cannot share the copy among links. |

## A returning witness

A profile had its core in the ledger for 81% of the time, so fetching further ahead had nothing to give. Two things did hold it back.

- **It wrote a checkpoint meanwhile,** since it was in good standing. Saving changed records took 7% of the core, and when those outrun the disk the replay waits. It now catches up first.
- **The second thread.** Two runs of a log of steady load and a burst took 0.97 and 1.14 µs a grant on one thread, and 1.09 and 1.43 on two. Of the burst alone they took 1.17 and 1.22, against 0.98 and 1.29.
  So catching up uses one thread for batches of up to 96 KiB, which also nearly halves its processor time.

| not kept | why |
|---|---|
| four or eight threads | 1.6 to 1.9 µs, in turns with one thread's 1.5 to 1.8 |
| each session always on the same thread | 1.8 to 2.0 µs, against 1.5. We had expected a release to find its lock in the cache. |
| jumping to a fresh checkpoint, written at twice the usual rate ("Let a lagging witness jump to a fresh checkpoint") | In three pairs of runs on an overloaded machine, neither way had caught up after 9 s. The one copy that ended took 8.1 s, where arithmetic gives 5 on a quiet machine. The witness also loses the log that audits read. It still jumps to a finished checkpoint that spares it over half the state's size in log. |
| parsing fetched batches beside the core | It took that 5 to 7% off the core in a profile. The gain did not show in the time to catch up, on a busy machine. |
| slowing intake by a fifth | Not built. After the burst that is 24,000 grants a second of the 600,000 or more that it replays. |

**The target of 100 ms is missed in the drill.** Under `bench`, at load averages of 33 and 42 on 32 cores, two witnesses caught up in 7.8 and about 9.3 s, and no second's p99 passed 60 ms after a third hung.
The scenario `witness-needed-after-burst` has costlier jobs. It left a gap of 497 ms before these changes, at a load average of about 20, and 325 ms after them, at 78.
One run on a quiet host, at 120,000 grants a second, left a gap of 1,283 ms. So we were wrong to blame the busy machine alone, and this became the known issue `missed-burst-stops-shard`. [A faster replay](sprints.md) later met the target.

We weighed slowing intake again against that run, and did not build it. The gap is about 830,000 grants of replay, and a fifth less for 10 s saves 240,000. Under a load that does not wait, it would also put every call 2 s behind.
Only a witness that saves batches and signs on a peer's result, with its own replay trailing, would have no gap after a burst of any length. That changes what a countersignature says, and needs a model first.

## A leader that is killed in the burst

With two witnesses down, the seconds' p99 was 131 and 152 ms, and then 31, against 33 to 82 before the kill. That is one run, and nothing was changed for it.

## A start

A turn to write a checkpoint took 8 to 13 s, where its rate allows 6.2, because each 128 KiB waited for an idle ledger. A step now encodes all that is due, up to 512 KiB, and turns take 6.3 to 7.9 s.
On a quiet machine of an older kind, service came back after 11.2 s, against 13.7, in one run each. The median second's p99 was 17 ms at 120,000 grants a second and 52 in the burst, against 21 and 58, so no cost showed.

**The target of 7 s is missed.** That machine loads in 1.6 s and replays a grant in 1.6 µs, which leaves time for 3.4 million grants. So three checkpoints would have to begin and end in the last 8 s of the burst.

Loading on more threads was not built, since it could gain half a second at most. Bringing in memory three runs ahead of the loader took 1.0 to 1.8 s, against 1.0 to 1.7, and was not kept.

## Ten times the records

One replica loaded a checkpoint from the page cache, and one refilled from it through the real stream and disk, with no network and no log. The machine was busy.

| records | start | refill | memory |
|---|---|---|---|
| 3 million | 1.8 and 1.8 s | 5.1 s | 1,250 MiB |
| 29.8 million | 11.5 and 11.3 s | 25.5 s | 11,250 MiB |

The log after a checkpoint comes on top. It grows in step with the state too, since a turn to write one takes that much longer: about half a minute of replay at 30 million, by arithmetic.
