# An interrupt made Java's `markDone` free the id

**Found by** an independent test.

**How it showed.** A job had sent its letter when its pool was shut down. Its ending threw `CANCELED` and released the grant, so the next delivery sent the letter again.

**Cause.** The stream refused every call of an interrupted thread. Go [once had this fault](mark-with-ended-context-frees-id.md), and the rule was written down nowhere that a new client's author would look.

**Fix.** A mark, and the commit of a grant from `acquire` that holds an id, are sent whatever the flag says. They wait 5 s more through an interrupt, and leave the flag set. The `Stamp` before a write was a call on the caller's thread, which an interrupt could also end, so it became a state of the stream as in Python.

**Test.** `test/streams`, `test_an_ending_that_saves_an_id_is_sent_though_cancelled`.

**Cost.** An interrupted thread can take 5 s longer to end.

**Not chosen.** Sending the commit of `update` too. A job that has stopped halfway for the interrupt would be saved.
