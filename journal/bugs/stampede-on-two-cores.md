# The stampede does not pass on two cores (open)

**Found** when the [eased tests](../eased-tests.md) were put back. The scenario had been given 8 cores after it lost 390 locks on two.

**How it shows.** With the drill, its 2,000 clients and seven nodes on two cores, the drill does not end within 70 s. In the last run, on a busy machine, the clients had not even opened.

**Cause.** The cores are too few for the work. Each client opens seven links and signs its own frames, and the one process that has them all gets half a core. [overload.md](../overload.md#the-stampede-on-two-cores-again) has the measurements.

**Tried.** Fewer empty frames and a later overdue frame, as told there, and then [respites](no-standby-loses-locks.md). Those cannot help a client that does not get to run.

**Test.** `test/known/stampede-on-two-cores`, which is expected to fail.
