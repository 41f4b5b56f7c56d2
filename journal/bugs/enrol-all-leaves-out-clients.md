# After a restore that was started over, `enrol --all` left out the clients

**Found by** an independent test, which enrolled an operator to look at a restore, and then restored the same backup again.

**How it showed.** `enrol --all` enrolled only that operator, and exited 0. Reading found a second way: after a restore from a local cluster to real hosts, it skipped the clients that only the stand-in had enrolled.

**Cause.** It took the clients of the last hosted cluster, whether or not that had served, and whichever cluster the backup was of.

**Fix.** `restore` notes the backup's incarnation in the owner's directory. `enrol --all` takes that cluster's clients, and those of every hosted one since. It names each other key that has a note.

**Not chosen.** Enrolling every key with a note would admit a rehearsal's own profiles, whose keys lie unguarded, and clients that were dropped long ago.

**Test.** The transcript `enrol-all.txtar` has both ways.

**Cost.** One more small file for each restore. A restore from an old backup brings back a client of that time unless it was revoked or has expired.
