# A move waited for ever on a node with `--listen`

**Found by** reading the fixes to changes of members, and then shown on real processes.

**How it showed.** A witness ran with `--listen` on its own address. An order moved it to another port of the same host, and waited until the witness was restarted without the flag.

**Cause.** A change waits until a running node has been reached at its new address, and a node with the flag never listened anywhere else.

**Fix.** If the flag repeats an address that any file has given the node, the node also listens on its new one. If it repeats only the port, as `0.0.0.0:7400` does, the node also takes the new port. Both hold after a restart with the same flag. Any other flag is behind a translation that only the operator knows, and stays as it is.

**Tests.** `TestANodeMovesThoughListenRepeatsItsOldAddress` and `TestListenFollowsAMoveUnlessItIsTranslated`.

**Cost.** A proxy that is to take the new address on the node's own host must start before the node, which then warns once.
