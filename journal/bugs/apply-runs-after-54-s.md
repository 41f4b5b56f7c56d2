# An `Apply` can write after its 54 s

**Found by** an independent test of jobs.

**How it showed.** An `Apply` was made while the only coordinator was paused. It entered its first batch 65 s later, paid and returned nil. The answer is true, and the manual admits the exception, but a caller who relied on the bound could pay twice.

**Cause.** The 54 s are measured in the log's age, to which an outage adds a second at most. The withdrawal arrives behind the request.

**Open.** No fix has been tried.

**Case.** [test/known/apply-runs-after-54-s](../../test/known/apply-runs-after-54-s)
