# A burst of large writes takes every witness past its memory

**Found by** an independent test of the record of a loaded cluster. Open. The last release has it too, but less: 460 to 482 MiB in the same case.

**How it showed.** Every node had 400 MiB, and the shard was 72% full. With no fault, 300 clients each made two `Apply`s of 1 MiB that only overwrote.
All three witnesses went from 230 MiB to between 640 and 840 MiB together, where a control group would kill them. The same calls from 4 clients peaked at 339 MiB.

**Cause.** The allowance counts only what has entered the ledger. What comes before has fixed bounds or none: each link reads a whole message before the inbox holds it back,
a witness keeps 64 MiB of relays for a key and 256 MiB in all, and a leader keeps 128 MiB of frames.

**Test.** `test/known/burst-of-writes-passes-memory`, which is expected to fail.
