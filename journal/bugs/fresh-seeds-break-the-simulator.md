# Five fresh seeds failed by faults of the simulator's own

**Found by** running seeds that CI never runs. All five change the members many times.

**Seeds 1111092008, 1111092015 and 99373254 panicked.** A lying gateway repeats a plea every second, to a witness that it knows by number. After the cluster had shrunk, no witness had that number.
A real node drops such a message. The simulator panics on it, which is worth keeping: in an honest core, a number that outlives its roster is a bug. So only the lying gateway's `Env` drops it now, for all of its timers.

**Seeds 1111092025 and 1111092054 waited in vain for the feed.** Every witness was replaced within a second, while the simulator's reader was a few batches behind. The newcomers had copied the shard from later on, and rightly answered "not kept".
The witnesses that had left still had those changes, and the real reader asks them (`askFormer`). The simulator's did not. Now it does, once a majority has not kept a page.

**Was the product at fault too?** No. The same five seeds pass with the product unchanged, and so do the 160 seeds from 1111092000 on.

**A wrong turn.** The first test pinned two of the seeds. But one of the feed's two seeds also passed with the asking of former witnesses switched off: keeping links to them had been enough to shift its timing. Any change to the product does the same, so a pinned seed would soon test nothing.

**Tests.** `TestWitnessesThatHaveLeftServeTheChangesThatNewcomersLack` fails without the reader's change. `TestALateMessageToAServerThatHasLeftIsDropped` has the gateway's.
