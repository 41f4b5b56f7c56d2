# A job of many processes went on after the next holder had started

Found by an independent test of `run`.

**How it showed.** A job had 3,000 workers that ignored SIGTERM, under a lease of 2 s. `run` was paused, and they still worked a second after the next `run` had the lock.

**Cause.** The guard walked the tree once for SIGTERM, however long that took, and then again for SIGKILL. In that second walk it competed for the processors with those that it had killed, while the rest worked on.
Each step also listed a whole directory of `/proc` for each thread, to find one file whose name it knew.

**Fix.** The walk for SIGTERM ends when SIGKILL is due. The guard then pauses the whole job, which takes far less work than dying does, and kills it only after that. It pauses all the children on a list before it reads the next list.

The time still grows with the job, and no process can promise to signal any number of others within a fixed time. A longer lease gives more. [killed-guard-leaves-children](killed-guard-leaves-children.md) says why no control group is used.

**Test.** `TestTheJobIsItsWholeProcessTree`, "none works on while the others are killed". It needs no clock: 100 children wait for their parent's death, and none may live to see it.

**Cost.** In a job too large to be reached in a tenth of the lease, some processes get SIGKILL with no SIGTERM before it.
