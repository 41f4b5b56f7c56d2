# Node stranded by changes (not reproduced)

Found by an independent review of what the journal and the manual admitted.

**How it would show.** A node or client that was off until all the peers that it knows were replaced needs a copy of the cluster file. So does a client behind gateways that missed a change of owner.

**Attempts.** In the simulator, a witness returned after both its peers had been replaced, though the coordinators stayed. A client that had missed a change of owner was served by the new owner's gateway, probably because the simulator has no handshakes. It needs real processes.
