# The agent's `until_now` ended at an earlier caller's present

Found by an independent test of the change feed.

**How it showed.** A report read one page and stopped. A later report resumed from that page's cursor, and ended as done without a payment that was acknowledged in between.

**Cause.** The agent kept readers by prefix and cursor, and a reader fixes its end when it begins. A new caller's request had the same bytes as the old caller's next one.

**Fix.** Each such reader has a random name, the page's `loop`. Only a call that gives it gets that reader. Both wrappers pass it on.

Starting one more reader before saying "done" needs no new field. It lost because a slow caller of a busy cluster would never be done.

**Test.** `testChanges` in the agent's tests.

**Cost.** A caller that does not pass `loop` gets a new reader and a new present for each page. It misses nothing, but ends only once it has caught up.
