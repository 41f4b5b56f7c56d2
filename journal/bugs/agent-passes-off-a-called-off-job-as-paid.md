# A lying agent chose the code of an unproved error

**Found by** an independent test.

**How it showed.** `already_exists` with the reason `too-old` passed an unpaid job off as paid. `aborted` with `may-have-run` ended the doubt about a commit that was saved.

**Cause.** Each language had a list of errors that need a proof, and passed on all others as the agent sent them. The lists differed, and some places looked only at the reason.

**Fix.** The lists now name what is allowed, as pairs of code and reason that say only that a call was not served. Anything else is `unavailable`, or `unknown` for a write. Renewals, releases, watches and questions about the past had no check at all, and go through the same list. A call-off follows from its proof alone, since the worker reads the marks itself.

**Test.** `test/streams`, `test_no_failure_is_believed_without_a_proof`, `test_no_failure_ends_the_doubt_about_a_commit` and `test_a_call_off_follows_from_its_proof`. The first showed that Go also passed on `may-have-run`.

**Cost.** Rare errors of reads, such as `internal`, are now `unavailable`. The message keeps the agent's words.

**Not chosen.** Allowing only `unavailable` and `permission_denied`. A wrong `hold_ms` would then be tried for a minute, and `job` could not say that there is no such job.
