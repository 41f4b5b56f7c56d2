# A full shard saved a wrapper's plain transfer as failed

**Found by** an independent test of the fix for [full-shard-frees-a-held-id](full-shard-frees-a-held-id.md), which caused it. No release had it.

**How it showed.** A transfer under the Python wrapper's `update` wrote a receipt of 1,000 bytes, and its shard filled while it held the locks. Once there was room, a repeat got `job-failed`, and the payee was never paid. Under 0.4.0 the repeat paid.

**Cause.** That fix takes every job under `Acquire` for one that may have acted elsewhere. Go's `Update` has a path of its own, but the wrappers build `update` from the agent's `Acquire` and `Commit`.

**Fix.** The agent's `Acquire` takes `repeatable`, and both wrappers' `update` give it. A full shard then treats the job as it does one under `Update`.

**Cost.** One field. A program that makes the two calls itself must give it, or use a new id after such a refusal. The agent cannot tell a letter from a transfer, and the other default would send the letter twice.

**Test.** `test_an_update_that_a_full_shard_refuses_is_paid_later`, for the Python wrapper.
