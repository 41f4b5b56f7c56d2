# A verifier took an answer that it did not know for a cheat

**Found by** a trial of rolling upgrades. A certified delivery under rules 5 with answer 26 was a "valid proof: false-delivery" in both verifiers of 0.5.0.

**Cause.** A part is opaque bytes under the leader's signature, and one that does not decode is the leader's lie. That holds only if the verifier knows every part that the rules allow. It had no way to learn that it did not.

**Fix.** Deliveries are signed in a domain that those verifiers lack. The cluster file names its rules, and a verifier gives no verdict on an epoch whose rules it does not know. [The design](../rules-in-the-file.md) has the options.

**The same kind, the other way round.** `audit` and `verify` of an archive asked for a newer release whenever a header had a high number. So a cheat could excuse its batch. Now only the file can.

**Tests.** The vectors named `rules:`, in both verifiers. `TestVerifyGivesNoVerdictUnderUnknownRules`, `TestOnlyTheFileExcusesABatchOfUnknownRules` and `TestRules5AllowNoBatchThatReleasedVerifiersConvict`.

**What is left.** What has been signed stays signed. The verifier of 0.4.0 convicts by a delivery of 0.5.0 that has one of the answers 23 to 25, and earlier ones likewise.
Those of 0.2.0 and 0.3.0 know no sets. Given a cluster's first file, they judge a later set's certificates by the first witnesses, also under rules 5. They cannot read the current file, nor any file of a cluster that 0.6.0 has made.
