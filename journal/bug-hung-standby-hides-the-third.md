# Clients do not link to a third coordinator while the standby hangs (open)

Found by an independent test of the [fix for a third coordinator](bug-third-coordinator-has-no-clients.md). The last release never links to a third.

**How it shows.** With the second of three coordinators paused, none of 2,000 clients links to the third. If the leader then dies, they all dial at once.

**Cause.** A client learns only from a broken link that a standby is away, and a hung process keeps its links.

**Left to try.** The witnesses know which coordinator would take over, and could name it with the leader. No fix was tried.

**Test.** `TestAClientLinksToTheThirdCoordinatorWhileOneIsAway`, in which "the standby hangs" is expected to fail.
