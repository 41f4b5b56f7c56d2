# One damaged file of log stopped all later booking

**Found by** an independent reading of the code, and then an independent test.

**How it showed.** In a test with the second file of log cut short, the book never got past it. With [log kept until it is booked](log-is-dropped-before-it-is-booked.md), that would also have been the end of all statements.

**Cause.** The keeper always took the oldest unbooked log, and tried only that again.

**Fix.** Log whose replay fails is set aside, and the keeper goes on from the next saved state. It tries the failed log again after as long as the failure has lasted. A failure of the book's own disk still stops it, since going on would only make holes.

**Test.** `TestADamagedFileOfLogStopsNoLaterBooking`.

**Cost.** The damaged log counts as unbooked, so `BookBehind` fires and nothing after it is dropped until an operator acts. If it is in the newest span, booking resumes only at the next saved state, which a quiet cluster gets once a day.
