# A try of a busy record fails when its agent restarts (open)

**Found by** `test/upgrade gated` on a starved machine, where calls took 600 ms. One of about 43,000 failed, in one run.

**How it shows.** A `TryAcquire` gives "the call has moved to another agent, and its first attempt may still hold the records". An upgrade is promised to fail no call.

**Cause, by reading.** An agent that stops refuses the tries that are under way, with no proof. The worker moves on, finds the record busy, and cannot tell another's lock from its own first attempt. 0.6.0 has the same rule.

**No fix has been tried.** The agent would have to finish a try as it does a write, and the worker to wait for that answer, in four languages. Until then the upgrade's drills can fail now and then, the more often the slower their host is.

**Test.** `TestAStoppingAgentTakesTheWritesThatCrossItsNotice` shows the refusal. The worker's error needs a race, and has no test of its own.

**`CallOff` has it too.** `test/record/run --seconds 45 --shards 3 --witnesses 5 --agents 2` ended as wrong in two runs of five. With seed 912370 its one complaint was "gave up too soon": a call-off gave this error after 1.2 s of its 8.
The other run's last complaint was about the same error of a call-off, but its record and the rest of its report were not kept. A call-off should take this error as it takes "busy", and wait. That has not been built.
