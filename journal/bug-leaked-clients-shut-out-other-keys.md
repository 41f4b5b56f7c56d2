# One key's leaked clients shut out other workers' keys (open)

**Found by** an independent test of a worker that opens clients and never closes them. The last release has it too.

**How it shows.** Once that worker has all the open files that a node gives to clients, no other worker's key can connect. Clients that are connected go on, and [operators get in](bug-crowd-locks-operator-out.md).

**Cause.** All keys take their links from the same slots.

**No fix was tried.** A share for each key would refuse a cluster whose workers have one key and the open files that the manual asks for. A few slots for other keys would help only the first few clients.
To close the largest key's links for a newcomer can cost its holders their locks, and that key need not be the one that leaks.

**Test.** `TestOneKeysLinksLeaveRoomForAnotherKey`, which is expected to fail.
