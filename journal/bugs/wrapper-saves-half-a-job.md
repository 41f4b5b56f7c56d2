# A wrapper commits a job that hides its own failure

Found by an independent review of the manual's limits.

**How it shows.** A Python or TypeScript job sets its debit, fails at a later step, hides that failure and returns. `update` commits the debit alone.

**The first fix.** The wrapper knows of some such failures, since it raised them itself: those of `text` and `token` for a record that the grant does not hold. A pool of threads or `Promise.allSettled` could hide them.
They now spoil the grant, [as in Go](hidden-failure-saves-half.md), so the commit gives `invalid_argument` and the id stays free. The agent has always refused a commit with a `set` of such a record.

A job can no longer use that error to find out whether it holds a record.

**What that left.** A job whose `zip` met a short list, or that caught its own exception, made the same calls and returned the same value as a correct job that writes less. No rule could tell them apart until the correct job said more.

**Fix.** A job of `update` that writes any of its exclusive records must set, delete or `keep` each. Otherwise no record is saved, `update` raises `TypeError` with the missing name, and the id is marked as failed, as for a result that is not plain.
This reverses [the earlier decision](../job-results.md#what-no-rule-ends): a correct job that fails loudly until it gets one line is a smaller harm than a debit without its credit.

| case | what happens | why |
|---|---|---|
| The job calls `commit` itself | It is checked too. The check is in the grant's commit, and `update` marks the id. | A job that has hidden a failure goes on to its `commit` like any other. |
| The job stops halfway because its grant is lost | It runs again, as before. The loss is looked at first. | Checking when the job returns, beside the result, would fail a job that did as the manual says. |
| It has hidden a failed `text`, `token` or `keep` | `invalid_argument`, and the id stays free, as before. | That error names the cause. |
| A record is kept and written | `invalid_argument`, like a record that is set twice. | `keep` after `set` could mean "undo that" or nothing. And keeping everything first would switch the check off. |
| A grant from `acquire` | No check. | Its holder calls `commit` itself, and the break is kept to `update`. |

**Tests.** `test_whole.py` and `whole.ts`, which replace the known case, and "a job that hides the refusal of one of its steps is not committed" in both packages.

**Cost.** A break: a job that locks a guard exclusively beside its data must keep it.

**What no rule sees.** A job that hides a failure before its first write is like one that declines to write. Its id was saved as done, with no record changed, until [a later rule](hidden-failure-saved-as-done.md).
