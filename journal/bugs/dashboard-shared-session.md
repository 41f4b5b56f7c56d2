# The dashboard took many workers for one

An independent test ran several workers behind one agent. Their session's page showed a hold and no wait, looked like a process that waits for itself, and offered `evict`, which ended unrelated grants.

**Cause.** `placesOf` kept a session's first ticket on each record, as if a session were one thread.

**Fix.** The page lists every ticket that the witness gives, and says when there are more. It says that several tickets on one record may be of different workers.
Before the command it says that evicting ends the locks of all who share the session. It always says so, because a witness cannot tell whether a session is shared.

**Test.** `TestASharedSessionShowsEveryTicketAndWhatEvictingEnds`.

**Cost.** Up to ten rows for a record, where there was one.
