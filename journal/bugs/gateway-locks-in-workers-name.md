# A gateway can take a lock in a worker's name (open)

Found by an independent comparison of each release's promises. Until 0.4.0, only its client could act in a session. The manual had accepted the breach as a limit.

**How it shows.** In the simulator, an altered gateway adds a request for another record to a paused worker's session. A direct client then waits for that record, which no worker asked for. It has not been run on real processes.

**Cause.** A frame that only asks for locks [needs no signature](../unsigned-frames.md) behind a gateway, so a witness cannot tell who made it.

**Fix.** None has been tried. Signing each request would end it, but gateways exist to spare the nodes those signatures. That is a cost, and no argument that a fix is impossible.

**Test.** `TestAGatewayTakesNoLockInAWorkersName`, which is expected to fail. With an honest gateway the record stays free.
