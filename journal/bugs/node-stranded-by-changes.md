# Node stranded by changes (open)

Found by an independent review of what the journal and the manual admitted.

**How it shows.** A node or client that was off until all the peers that it knows were replaced needs a copy of the cluster file. So does a client behind gateways that missed a change of owner.

**Attempts.** In the simulator, a witness returned after both its peers had been replaced, though the coordinators stayed. A client that had missed a change of owner was served by the new owner's gateway, probably because the simulator has no handshakes. It needs real processes.

**Test.** `TestACoordinatorReturnsAfterAllOtherNodesWereReplaced` shows it for a coordinator, and is expected to fail.

**Cause.** Nobody dials a coordinator that is away, or any client. For a client no fix is possible, since it knows no address that still answers. The other coordinators could dial one that the witnesses miss, but it would have to admit a peer that none of its files lists. That is untried.
