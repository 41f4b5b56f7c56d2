# Java could not read an answer that took over 3 s to arrive

**Found by** an independent test.

**How it showed.** A read of 19 MiB on a link of 40 Mbit/s failed as silent at every agent.

**Cause.** Only a whole message counted as hearing from the agent.

**Fix.** Each read of the socket counts.

**Test.** `test/streams`, `test_an_answer_that_arrives_slowly_is_not_silence`.

**Cost.** None. A dial has limits of its own, so a stranger gains nothing by it.
