# The TypeScript wrapper sent a saved write again

Found by an independent test of the wrappers.

**How it showed.** An `apply` of 480 KB, without an id, went out on a reused connection. The agent saved it, and was restarted while the worker's event loop was busy. The wrapper sent it again, and paid 20 for 10.

**Cause.** The wrapper took `EPIPE` as proof that the agent lacked a part of the request. But Node ends a large request with a write of no bytes, a turn of the loop after the last one, and that write can fail too.

**Fix.** A write counts as sent from the moment that it has a connection, and no error takes that back. Python has always had this rule. The Java example repeats only jobs with an id, and believes only the agent's own trailer.

**Test.** "a write is not sent again after a broken pipe, which can follow its last byte". It raises the error itself once the server has the whole request, since the real one needs exact timing.

**Cost.** A write to an agent that has died within 20 ms of its last reply ends as `unknown`, though it never arrived.
