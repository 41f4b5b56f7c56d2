# A minority of fast clocks ends a certificate

**Found by** a simulator test of wrong clocks. With two of five witnesses down and two others fast, a commit was refused an hour before the expiry.

**Cause.** The client sets its clock by the median signer, which was fast, and a frame that was dated past the expiry barred its own session.

**Fix.** Under rules 4 a frame's date ends nothing. Batches have had their own checked date since [outage-outlasts-expiry](outage-outlasts-expiry.md), so the rule was spare. The client's ceiling on its dates, and its new session after a wrong date, went with it.

**Test.** `TestAMinorityOfFastClocksEndsNoCertificate`.

**Cost.** An honest client can now be served for the same quarter of a second after its expiry as any other. What that page leaves to a dishonest leader is still left.
