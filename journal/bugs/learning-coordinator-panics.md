# A coordinator with no seat panics at each start

**Found by** an independent test of the core.

**Promise.** Service resumes once faults end, whatever the coordinators' disks hold. A coordinator can be replaced.

**How it showed.** In a run with random faults, both coordinators started on old or empty disks after changes of members. Each panicked, and the cluster stayed down. A new coordinator panics likewise, with no fault.

**Cause.** `Learner.Step` calls `changelog.Server.Step`, whose `Log` is nil on a coordinator. Since 974eade1 that function reads through `Log` even when it has no reader.

**Fix.** Only a witness's learner steps it. That costs nothing.

**Test.** `TestEmptiedWitnessesDoNotPassForNewcomers` panics without the fix. Only some of the simulator's scenarios had been run on the change that caused it.
