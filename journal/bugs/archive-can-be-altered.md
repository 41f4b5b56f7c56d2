# An archive could be altered and still verify

An independent test of evidence put another key into a saved state, and listed a run three times in the index. `verify` passed both. `history` then named another author, and `audit` tripled the late replies.

**Cause.** `verify` replayed the log, and read none of the unsigned files by which readers skip it.

**Fix.**

| file | now |
|---|---|
| the index | Every reader refuses runs that overlap, or log that goes beyond its run. `--from` skips log only if a certificate bears the index's time out. |
| a state that the log leads to | `verify` compares its records, sessions and pins with the replay. |
| a state that starts a run | A session of rules 2 is saved with its first frame's digest, which ties its key to its id, and every loader checks that. Any other session's key is shown as unproved. |
| a table of `Once` ids | `verify` looks up each id of its log, and refuses a stray file of log that would end a search early. |

Keeping the witness's signatures on a state would prove less: one witness may lie, and `audit` saves states that nobody signed.

**Tests.** `TestNothingThatAReaderReliesOnCanBeAltered`, `TestAKeyInTheFirstStateIsProvedOrSaidNotToBe` and `TestTheIndexCannotHideLogFromAPeriod` in `archive`.

**Cost.** `verify` loads each state beside its replay, and so needs twice the memory. A session takes 32 bytes more. A record in a run's first state is proved only once a later batch has a step on it.
