# An older certificate keeps a narrowed key's rights

**Found by** an independent test of permissions.

**How it showed.** A key was renewed without the prefix `bank-9/`, and used its new certificate. An old copy of its profile could still write there, though `clients` no longer listed the prefix. The manual and `enrol` warn of this.

**Cause.** Credentials have no serial number, and no node remembers a key's newest. Each is good until it expires.

**Fix.** `enrol` raises a serial in the credential whenever a valid earlier certificate gives more, by a prefix or by its term. A shard keeps the rights that came with a key's highest serial, and cuts every session and link with a lower one down to what both allow. Their locks outside that [end as the renewed client's own do](spared-lock-outlives-its-certificate.md). A client with a serial shows it to every shard, even one that it never uses.

Refusing a lower serial outright would be simpler. But a key's processes take a new certificate up at different times, and the first would cost the others all their locks.

**Limit.** The owner signs offline, so the cluster learns of a certificate only when its key uses it. A thief will not, so `enrol` still warns, and still refuses to narrow a certificate that never expires. `test/known/unused-narrowing-binds-nothing` shows it. The fix also caused [old-notes-lock-a-key-out](old-notes-lock-a-key-out.md).

**Test.** `TestANarrowerCertificateBindsTheKeysOtherClients`, `TestAReplacedCertificateKeepsOnlyWhatBothAllow`, `TestRules3KnowNoSerial`, and `TestNoWayToActOrReadOutlastsItsCredential` on real processes. A first version showed the certificate only once, and so missed a shard that was down: `TestAShardThatWasDownIsShownTheNarrowerCertificate`. It also missed those that a real client had not yet started, which the simulator hid: `TestAnIdleClientShowsItsNarrowerCertificateToEveryShard`.

**Cost.** A new form of `Rights`, which 0.4.0 cannot read, and an item in checkpoints. A map lookup for each client's message. A key that has been narrowed starts a session in every shard, so its `Close` can wait for one that is down.
