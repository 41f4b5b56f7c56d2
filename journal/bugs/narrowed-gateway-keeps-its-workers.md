# A narrowed gateway kept its workers

**Found by** adding gateways to the table of credentials' ends.

**How it showed.** A gateway's narrower certificate was handed in, and the gateway ran on with the old one. The nodes gave it no more replies, but its worker went on sending it requests. Twenty reads took about 14 s.

**Cause.** A worker goes by the certificate that a gateway shows, and leaves only one that completes no round. The fix for [unused-narrowing-binds-nothing](unused-narrowing-binds-nothing.md) made this state an ordinary one.

**Fix.** A shard ends such a gateway's credential when it carries a session that it no longer covers. Ending it at the narrowing would also cut off the workers that it still covers, until somebody had copied the new file.

**What is left.** As with a [revoked gateway](altered-gateway-revoked-gateway-still-trusted.md), a worker sends it requests until the first goes unanswered. An altered gateway that puts no such frame in a bundle is not barred, and is left like any that does not carry.

**Tests.** `TestANarrowedGatewayKeepsOnlyWorkersThatItStillCovers`, and `TestAGatewayIsGivenNoValueOnceItsCredentialHasEnded` on real processes.

**Cost.** One comparison for each bundle.
