# The pid file keeps a node from starting

**Found by** an independent test of operations, three times over:

- A witness on a full disk had 100 MB that it could have deleted, and failed at every start on its pid file.
- A gateway [did not start on a read-only profile](pid-file-needs-writable-gateway.md).
- After `key.pem` had been installed again, a second start [deleted the running node's pid file](second-start-deletes-pid-file.md).

**Cause.** A file that is only a convenience had to be written before anything else. And the only guard of it was a lock on the key's inode, which is the operator's to replace.

**Fix.** A node that cannot write the file goes on, tries once more when its stores are open, and then warns. It leaves no earlier process's id there. It also locks the pid file itself, and a second start waits for both locks.

**What failed.** A lock on the directory would have been simpler. But clients take that lock to save a new cluster file, so a gateway would have waited for itself.

**Test.** `up_faults.txtar` starts a node with a directory in the file's place, and starts a second process after the key has been replaced.

**Cost.** None that we know of.
