# After a lost message, a dead worker's locks were freed in four steps

Found by a review of [tests that had been eased](../eased-tests.md).

**How it showed.** The first questions about a dead worker's 14,000 pins were lost. Freeing them took four restatements, half a second apart, and not one.

**Cause.** Only the oldest quarter of a window is restated, because [restating all of it fed on itself](../orphans.md) when answers were merely late. Nothing asked about the other three quarters until they were the oldest.

**Fix.** Under rules 2 the newest quarter is restated. Answers come in order, so if that quarter is answered and older orphans are not, their questions were lost. Those are then asked at once.
Late answers still cost only a quarter of a window, and no new state is needed. It takes a quarter's answers in one parcel, so that no answer causes more than four questions.

**Test.** `TestManyOrphansAreAskedAboutAtThePaceOfTheAnswers` is as strict as it first was: one restatement, and no question beyond one for each pin.

**Cost.** A restatement looks at a session's whole window.
