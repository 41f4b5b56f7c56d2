# One slow clock stopped the log's age

Found by an independent test of the fix of [clock-set-back-locks-out-a-key](clock-set-back-locks-out-a-key.md).

**How it showed.** With one witness of three down and another's clock set back a day, a dead worker's unread replies shut its key out until the third returned.

**Cause.** The age follows a certificate's earliest signer forwards, and goes back only if all signers have. With one behind and one not, it did neither.

**Fix.** A signer that is over a second behind the reading is passed over, and the age follows the steps of the earliest other one. Each step also moves the reading, so it is not counted again
when the slow clock leaves the certificates.

A leader can make a true clock look slow, by showing its witness a batch early. The signer that is then followed may be wrong. So only its steps count, against the latest time so far, and never its time of day.

**What failed,** on paper:

- Moving the reading to the other signer lets a fast clock add a second with every few certificates.
- Following the slow signer's own steps counts one stretch of time twice, if the leader feeds two witnesses with different delays.
- An account for each witness must be topped up after an absence, and a leader can use that in the same way.

We thought that what was left took three fast clocks among seven witnesses, and a cheating leader. It [took less](skewed-clocks-shorten-retention.md).

**Tests.** `TestTheLogAgesWhileASlowClockIsInEveryCertificate`, which failed before, and `TestAFastClockBesideStaleOnesDoesNotAgeTheLog`, which guards the other direction.

**Cost.** Eight bytes in a checkpoint.
