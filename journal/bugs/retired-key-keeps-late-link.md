# A link whose handshake spans a retirement goes on reading

**Found by** an independent test of permissions. With its greeting delayed by under a second, `changes --follow` printed a value written 5 s after `--retire-old-keys`.

**Cause.** The handshake checked the certificate by the old cluster file, and the new file cut only links that the loop had already adopted.

**Fix.** The loop checks the certificate again as it adopts any link, in the same thread that changes the roster. So each link is either checked by the new file or cut by it. Checking every message would add nothing to that.

**Test.** `TestALinkWhoseHandshakeSpansTheRetirementIsClosed`.

**Cost.** A second signature check, only for a handshake that spans a change.
