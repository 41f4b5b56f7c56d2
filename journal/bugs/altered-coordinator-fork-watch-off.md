# Two messages turned off the check for forks

Found by an independent test of evidence.

**How it showed.** A standby had a header of the next epoch shown to the witnesses, and sent a rival with a false signature. Once it led that epoch it forked, and no witness made a proof.

**Cause.** To save time, a witness looked at no more rivals in an epoch once it had seen a pair, even if that pair gave no evidence. A spoilt rival in the current epoch, or another coordinator's fork in it, had the same effect.

**Fix.** It stops looking only after a proof, against that coordinator, in the epoch that is open. It tries the rivals of both rings.

**Test.** `TestNothingTurnsOffTheWatchForForks`.

**Cost.** Each spoilt rival costs a check of its signature.
