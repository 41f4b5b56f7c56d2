# The TypeScript wrapper read its arguments after the call had returned

Found by an independent test of the wrappers.

**How it showed.** A loop filled one object and gave it to `apply` three times, to pay 10, 20 and 500. The last payee got 1,500, and all three ids were saved as done.

**Cause.** The request was encoded after the first `await`, and again for each retry.

**Fix.** `get`, `apply`, `callOff`, `acquire` and `update` copy their arguments before anything else. The copy goes through the request's own encoding, so it holds just what would be sent.

Python had a milder form. Its calls block, but each retry read the caller's lists again, so a job that took names off its list ran again under fewer locks. It now copies too. The Java example's transfer is an immutable record.

**Tests.** "an argument may be used again as soon as the call has been made", and `test_a_job_is_run_again_under_the_locks_that_were_asked_for`.

**Cost.** One more encoding and decoding of each such request.
