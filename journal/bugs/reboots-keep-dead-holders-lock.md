# Rolling reboots keep a dead holder's lock (open)

**Found by** an independent test of leases. [Respites](no-standby-loses-locks.md) brought it: before them, the lock was freed on time.

**How it shows.** With one of three witnesses rebooted every 2.5 s, a dead holder's lock is kept until the reboots end. Restarts that keep the marker do no harm.

**Cause.** A witness with no marker may have forgotten a respite, so it signs no notice for `RespiteFor`. If f+1 are always younger than that, there is no expiry.

**Tried.** Witnesses told their peers, with their silences, how long they had certainly given no respite. One that had heard from all its peers took the shortest of those times for its own.
That freed the dead holder's lock. But in `TestRespitesThatNoWitnessRemembersAreKept` an heir started while the holder could count on 3.7 s more, so it was reverted.

**Why the witnesses cannot mend it alone.** In that test each witness hears a plea only just before it reboots. The holder has f+1 respites at all times, and no witness or message between them keeps a trace of one.
So the witnesses know exactly what they would know of a dead holder, and any rule that frees the one lock frees the other. A note on disk does not help, since an old disk looks like a good one.

**Telling f peers before each respite** would leave that trace. But a witness that reaches only the holder could then give none, and the promise is that any majority which answers keeps a lock.
`TestRespitesKeepNoLockThatWasReleased` has such a witness. If one may answer without its peers, the case above returns. So this would trade a lock that is freed late for one that is lost.

**Not tried.** The holder could count only respites that were given in one epoch, and a rebooted witness could learn of them from the f+1 whose view changes admit it.
That changes the messages on which safety rests, and would cost respites while epochs change, when they are most needed.

**Test.** `TestRollingRebootsDoNotStretchADeadHoldersLease` is expected to fail. It also checks that the lock is freed once the reboots end.
