# The wrappers did not retry a call that had waited for a minute

Found by an independent test of the wrappers.

**How it showed.** An `update` had waited behind a holder for 62 s when its agent restarted. It raised `unavailable` with no retry, in both languages.

**Cause.** The minute for retries counted from the start of the call.

**Fix.** It counts from the first failure. It does not start again at a later one: a job that always outlasts its grant would then be run for ever. So a call that meets a second restart over a minute after the first still fails, with a true error.

**Tests.** "the time for retries counts from the first failure", in both packages.

**Cost.** A job that loses its grant after more than a minute is now run once more, as shorter ones are.
