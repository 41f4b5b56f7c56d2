# A client with an observer panicked on a call with a used and an unused id

**Found by** the test of [call-offs that read the marks](library-call-off-denies-a-started-run.md), whose agent died at the first unused mark.

**How it showed.** Under `WithObserver`, a call with several `Once` ids panicked if one was used and another was not.

**Cause.** The client asks about each id by taking it, and gave an unused one back with the public `Release`. That reports how long the grant was held, but only a grant that reaches a caller has such a time.

**Fix.** Those grants go back by a path that no observer hears of.

**Test.** `TestAnObservedCallMayHaveAUsedAndAnUnusedID`, directly and through agents.
