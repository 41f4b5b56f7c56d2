# Clusters under a fake clock

**The problem.** A test with a real cluster can fail because its machine is busy: a starved holder must lose its lock. Under Go's `testing/synctest` time passes only while every goroutine waits, so no load could use up a lease.

**The trial.** We put `lockledgertest.Client` and one `Apply` in a bubble. The cluster never came up, and the test hung until its time-out. Twenty goroutines were waiting for sockets, which a bubble does not count as waiting. So its clock stood still, and no timer fired.

**What it would take.**

| the host layer uses | a bubble needs |
|---|---|
| descriptors, for reads and writes that never wait, `epoll`, and the kernel's view of each connection's queue and round trip | connections in memory, with an imitation of each of those |
| the kernel's raw and boot clocks, so that a lease survives a suspended machine | `time.Now` |
| a local cluster of child processes, which tests kill and pause | nodes in the test's process, which cannot be killed |

**The choice: not built.** What would be left of `shell` after those replacements is its event loop. The [simulator](simulator.md) already runs the same cores under a fake clock, repeatably, and the tests with real clocks exist for the very parts that a bubble would replace.
So a rule about time gets its test in the simulator, and CI gives each test with a real clock cores of its own.

`synctest` does suit code above the sockets. Tests of the feed's merge, of a worker's trust in its agents and of the dashboard use it.
