# Node stranded by changes (open for clients)

Found by an independent review of what the journal and the manual admitted.

**How it showed.** A node or client that was off until all the peers that it knows were replaced needed a copy of the cluster file. So does a client behind gateways that missed a change of owner.

**Cause.** Such a node admits no server that its files lack, and the servers that it dials have gone.

**Fixed for nodes.** Clients greet every witness and the standby, and name their set. A node that is behind asks one of them for the hand-over every 2 s, and checks it like any other.
A client that lacks it fetches it from its witnesses. So no node has to admit a server that it does not know.

**Tests.** `TestACoordinatorReturnsAfterAllOtherNodesWereReplaced` and `TestAClientTellsANodeWhosePeersWereAllReplaced` failed before.

**Cost.** A coordinator can make each client send it one hand-over a second. A spare coordinator learns nothing until a client turns to it.

**Left.**

- For a client that knows no address that still answers, no fix is possible, since nobody dials a client. `TestAClientReturnsAfterAllNodesWereReplaced` is expected to fail.
- A node that has also missed a change of owner admits only the former owner's clients, and a client that has missed one refuses the new owner's gateways.
  Both would have to take a hand-over from a peer whose certificate they cannot check. That is untried, and needs real processes, since the simulator has no handshakes.
