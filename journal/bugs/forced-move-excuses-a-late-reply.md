# A leader that forces a worker to move escapes the charge

**Found by** trying longer delays against [the fix for gaps](altered-coordinator-blames-the-gateway-for-late-replies.md).

**How it showed.** The leader answered two gateways, and gave neither a worker's reply. The worker turned to its spare, which got the reply from the witnesses. The claim listed the call apart.

**Cause.** After a move, a call is timed only to the first gateway's own answer. A gateway reports its passes by batch and not by worker, so the log looks the same as if the worker's link to it had stalled.

**Open.** No fix has been built. The gateway would have to sign which of a bundle's frames it has had no reply for, which changes the format of a timing and both verifiers.

**Test.** `TestAReplyThatTheLeaderNeverGivesTheGatewayIsClaimed`, which is expected to fail.
