# An archive took far more than its `--size`

Found by an independent test of the operator's tools.

**How it showed.** Two shards held 40 MB and took 6 MB of writes a second. `archive --size 100MB` took 190 to 285 MiB, and filled a disk of 200.

**Cause.** Three things were not counted: the open file, a state that was being copied, and files with log beyond a new state, which were charged to the span before it and outlived that. A file had 64 MiB whatever the size.

**Fix.** A file has at most a sixteenth of a shard's share, but 1 MiB at least, and room is left for the open one. Old log is dropped while a state is copied. Files that a new span needs are charged to it.

**Test.** `TestTheDiskNeverHoldsMoreThanTheSize`, which failed before.

**What remains.** A shard needs its last state, the log from there to the witnesses' next checkpoint, which is 32 MiB or more, and that checkpoint. The case above is below this floor, and now peaks at 115 to 132 MiB.
The archive warns of it. Going lower would mean dropping the only state before the next is safe, which leaves nothing to read, or leaving out the log in between, which nothing can bring back.
The archive is promised to be readable at all times, and a reader needs a whole state, so the old one must outlast the copying of the new. A checkpoint's time is the witnesses' choice, so the log between cannot be shortened.
Refusing such a size would not help, since the state grows while the archive runs, and stopping then loses log for good.
Below one state, no archive is both readable and within its size. `TestASizeOfLessThanTwoStatesIsHonoured` is expected to fail.

**Cost.** A full archive keeps up to a state and a file less log. A size under 1 GiB a shard makes more, smaller files.
