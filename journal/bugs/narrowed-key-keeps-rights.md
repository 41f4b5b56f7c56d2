# An older certificate keeps a narrowed key's rights

**Found by** an independent test of permissions.

**How it showed.** A key was renewed without the prefix `bank-9/`, and used its new certificate. An old copy of its profile could still write there, though `clients` no longer listed the prefix. The manual and `enrol` warn of this.

**Cause.** Credentials have no serial number, and no node remembers a key's newest. Each is good until it expires.

**Fix.** `enrol` puts a serial in the credential. A shard keeps the rights that came with a key's highest serial, and cuts every session and link with a lower one down to what both allow. Their locks outside that [end as the renewed client's own do](spared-lock-outlives-its-certificate.md).

Refusing a lower serial outright would be simpler. But a key's processes take a new certificate up at different times, and the first would cost the others all their locks.

At first the serial was a count in the owner's notes, and the key's own client showed it to every shard. Both were replaced: see [old-notes-lock-a-key-out](old-notes-lock-a-key-out.md) and [unused-narrowing-binds-nothing](unused-narrowing-binds-nothing.md).

**Test.** `TestANarrowerCertificateBindsTheKeysOtherClients`, `TestAReplacedCertificateKeepsOnlyWhatBothAllow`, `TestRules3KnowNoSerial`, and `TestNoWayToActOrReadOutlastsItsCredential` on real processes.

**Cost.** A new form of `Rights`, which 0.4.0 cannot read, and an item in checkpoints. A map lookup for each client's message.
