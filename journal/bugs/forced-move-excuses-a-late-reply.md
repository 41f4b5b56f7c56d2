# A leader that forced a worker to move escaped the charge

**Found by** trying longer delays against [the fix for gaps](altered-coordinator-blames-the-gateway-for-late-replies.md).

**How it showed.** The leader answered two gateways, and gave neither a worker's reply. The worker turned to its spare, which got the reply from the witnesses. The claim listed the call apart.

**Cause.** After a move, a call was timed only to the first gateway's own answer. A gateway reported its passes by batch and not by worker, so the log looked the same as if the worker's link to it had stalled.

**Fix.** When a worker leaves, its gateway signs a *stay*: how long it was attached, and how far its parts had come without a gap. A reply that the leader owed that gateway, and that had not come, is charged up to the move.
A list of unanswered frames would have missed a grant, which the gateway does not know to be due. A pass for each worker would have added bytes to every reply.

**Tests.** `TestAReplyThatTheLeaderNeverGivesTheGatewayIsClaimed`, and `TestAMoveThatTheBankHasCausedIsNotClaimed` for a gateway that hangs, is cut off or loses the reply.

**Cost.** About 20 bytes of log for each worker that leaves a gateway, and a frame if no bundle is about to leave. No rule and no verifier reads them.
