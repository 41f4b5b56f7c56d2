# `Update` accepted a run during which another worker held the lock

Found by an independent test of the Go client.

**How it showed.** A site with the leader and a worker was cut off while the worker's function ran on that leader's receipt. The standby granted the same exclusive lock to a second worker, which committed without changing the record.
The first was then granted the same values, so its run counted. Both had added one to a counter that the lock guarded, and it ended at 1.

**Cause.** Since 0.4.0, `Update` always [committed early](../early-commits.md). That protects what the function reads from `tx`, and nothing else. A program written for 0.3.0 compiled unchanged, and silently lost its exclusion.

**Fix.** `Update` waits for its certified grant again. `WithEarlyCommits` turns early commits on for a client whose functions follow its rules. The benchmark and the drills' load use it, so they still exercise that path.

**Ruled out.** With the tickets in the basis of an early commit, the run on an undone receipt would be dropped. But it would already have run beside the other holder.

**Test.** `TestByDefaultAFunctionRunsOnlyOnItsCertifiedGrant` has the leader put false values into every receipt, and the function must never see one. The tests of early commits now give the option, and are otherwise unchanged.

**Cost.** By default `Update` takes two rounds, and a hot record changes hands once a round. The earlier measurements, with witnesses 10 ms away, were 51 hand-offs a second that way and 651 with early commits.
