# A running reader never takes up a narrower certificate

**Found by** an independent test of permissions. `changes --follow` still got a prefix's values 5 s after its profile had lost that prefix.

**Cause.** A link has the rights of its handshake, and looked for a newer certificate only after a refusal.

**Fix.** `ask.Link` reads the profile after a reply, at most once a second. If the certificate has changed, it drops the reply and asks again on a new link. A look before the question would miss a feed's question that waits long.

**Test.** `TestALinkThatIsNeverRefusedTakesUpANewCertificate`.

**Cost.** One read of a small file a second, for each link in use.
