# A running client swaps a good certificate for an expired one

**Found by** an independent test of permissions. Last term's files were copied into an agent's profile. It gave no warning, and 3 of 8 calls were denied.

**Cause.** The reload checked the signature, the key and the role, and not the expiry.

**Fix.** It keeps the last certificate, and warns, if the new one has expired and the last has not. Both go by the client's clock, so a clock that is past both refuses no renewal.

**Test.** `TestAnExpiredFileDisplacesNoGoodCertificate`.

**Cost.** Nothing.
