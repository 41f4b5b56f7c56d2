# `enrol` appears to confine a gateway that `up` made

**Found by** an independent test of permissions. `enrol` gave such a gateway prefixes with no refusal, though its first certificate covers every record for ever.

**Cause.** `up` issued the certificate and left the owner no note of it.

**Fix.** It writes the note first. A gateway that an earlier release's `up` made still has none.

**Test.** `TestTheOwnerHasANoteOfALocalGateway`.

**Cost.** Nothing. `clients` now lists those gateways.
