# A forked Python worker hung if it got a dead ancestor's process id

**Found by** an independent test.

**How it showed.** A service made one call, detached, and forked a child for each job. The child that got the first process's id never returned from its first call.

**Cause.** The package knew a process only by its id, so the child took the ancestor's event loop, which no thread ran, for its own. It would also have taken the ancestor's grants.

**Fix.** A process is known by its id and by how many forks lie behind it. The id is still needed, since a fork by C code runs no hook.

**Test.** `test_a_child_with_an_ancestors_process_id_has_its_own_stream`.

**Cost.** None.
