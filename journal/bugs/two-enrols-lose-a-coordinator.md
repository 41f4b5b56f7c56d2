# Two enrolments at once lost a coordinator

Found by an independent test of the operator's tools.

**How it showed.** Two `enrol --role coordinator` ran at once. Both exited 0, both signed the same version with another coordinator in the same position, and the owner's file lacked one of them.

**Cause.** Each read the cluster file, changed it and saved it, and only `restore` locked the owner's directory. `tolerance`, `init` and the notes of roles had the same race.

**Fix.** The owner's key is only had together with that lock, so `init`, `enrol`, `tolerance`, `revoke` and `restore` take turns. A running node's directory is refused at once, since its key stays locked.

**Test.** `TestTheOwnersCommandsTakeTurns`, which failed before.

**Cost.** An enrolment waits for a restore that is under way.
