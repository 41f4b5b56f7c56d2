# One job of 16,384 records kills witnesses of 256 MiB, and again at every start

Found by an independent test of 0.6.0. **It is open, and no fix has been tried.**

**How it shows.** Nodes of 256 MiB hold 28,000 records of 2,000 bytes. One `Apply` overwrites 16,384 of them. The witnesses pass their memory and are killed, and again each time that they replay it. The same writes as 64 jobs take 219 MiB at most.

**Cause.** Each old value under 4 KiB is copied into the part, the undo, the feed's notes and its page, in lists that double. The allowance counts one copy, and always admits its last request.

**What to try.** Shrink the copies first, since the manual allows this job on such a node. A refusal of what still cannot fit needs rules 6. The limit of 128 MiB on what one request replaces is too high to help here.

**Test.** `test/known/one-wide-job-kills-small-witnesses`.
