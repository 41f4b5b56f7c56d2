# clock-set-back-locks-out-a-key

**Found** from the journal, and then shown on real nodes. After the clocks had been a day ahead for a second, a dead worker's unread parts shut its key out for a day.

**Cause.** The log's age added up steps of log time, which never falls. So it stood still, and no session ever counted as silent.

**Fix.** Under rules 2 the age goes by a reading that follows the clocks back. A leader must gain nothing from that, since the age ends `Once` ids:

- Every signer of the certificate must be behind the reading, so one slow clock is not enough.
- Its batch must have been made after the reading entered the log, so old certificates are no use. One witness has signed both times, and its clock has truly gone back.

That needs no threshold, and no new signed field such as the monotonic time that the find suggested.

**What failed.** With those two conditions alone, clocks that went to and fro gained a second each time, which `TestWrongClocksDoNotShortenTheRetention` caught. So the steps after a set-back count only once they have made up for it, up to a second.

**Tests.** `TestTheLogAgesAfterClocksAreSetBack`, `TestOldCertificatesDoNotPassForClocksThatWereSetBack`, `TestOneSlowClockDoesNotAgeTheLog`.

**Cost.** None. The age still waits for a slow witness that is in every certificate.
