# Clients did not link to a third coordinator while the standby hung

Found by an independent test of the [fix for a third coordinator](third-coordinator-has-no-clients.md). The last release never links to a third.

**How it showed.** With the second of three coordinators paused, none of 2,000 clients linked to the third. If the leader then died, they all dialled at once.

**Cause.** A client learned only from a broken link that a standby was away, and a hung process keeps its links.

**Fix.** With three or more coordinators, a busy session queries its standby every 1 to 4 s, and passes over one that has not answered by the next time. That is how often it already dialled a dead one.
Released coordinators answer that query too. Having the witnesses name the standby would have changed a message.

**Test.** `TestAClientLinksToTheThirdCoordinatorWhileOneIsAway`, "the standby hangs".

**Cost.** With three or more coordinators, three small unsigned messages for each busy session in that time. Clients move within 2 to 8 s of the hang, and idle ones only once they work.
