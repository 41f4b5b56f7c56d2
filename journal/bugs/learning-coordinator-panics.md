# A coordinator that was learning the log panicked at each start

**Found by** an independent test of the core, minutes after the fix of [feed-readers-never-pass-a-large-commit](feed-readers-never-pass-a-large-commit.md) had caused it. No release had it.

**Cause.** A learner stepped its server of the feed even on a coordinator, which has no changes. That was harmless until the step began to look at them, to drop its cached page.

**Fix.** Only a witness's learner steps it. That costs nothing.

**Test.** `TestEmptiedWitnessesDoNotPassForNewcomers` panics without the fix. Only some of the simulator's scenarios had been run on the change that caused it.
