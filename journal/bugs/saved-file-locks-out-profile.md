# One command by root locks a service out of its profile

**Found by** an independent test of operations. After a change of members, root ran one `get` with a service's profile and saved what it had learned. The service could not start again.

**Cause.** A replaced `cluster.json` kept its mode and lost its owner, and a new `shards.json` had root's umask.

**Fix.** Both get the owner, group and mode of the `cluster.json` that was there. A user who cannot give them that saves nothing, as with a read-only profile, unless everybody may read the file anyway.
The directory `evidence/` and the agent's lock and token had the same fault. What root makes of those goes to the owner of the directory around them.

**Test.** `TestLearnedFilesHaveTheOwnerAndModeOfTheOldOne`. It checks the owner only when it runs as root. The three other files have no test.

**Cost.** Of two plain users who share a profile through its group, only the file's owner saves a new one, unless it is readable by all.
