# `status` calls a witness good that has never run

**Found by** an independent test of changes of members. A new site had one witness for each of two shards, and only the first was started. `status` listed the second as `good`, and did not mention the change that was stuck on it.

**Cause.** The list began with the newest file's witnesses, each good until a seat said otherwise. One with no seat was never asked. One that only a lagging shard still needed was not listed.

**Fix.** The list has the witnesses of every file in force. One that lacks a seat which the newest file gives it is `joining`. [The rest](safe-to-stop-a-witness-that-is-needed.md) is shared.

**Test.** `TestAChangeThatIsHalfDoneShowsTheWitnessesOfBothSets`.

**Cost.** A script that reads `status --json` can meet a new standing.
