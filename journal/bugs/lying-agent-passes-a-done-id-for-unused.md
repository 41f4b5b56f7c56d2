# A lying agent has a paid job with two ids told `ErrIDReused`

Found by an independent test of 0.6.0.

**How it showed.** A worker repeated a saved payment that had two ids, and asked about each with a try. The agent held a ticket of the second, showed the certified "busy", and left out the look. The worker took that id for unused.

**Cause.** For a direct client, a try is busy only after its looks have found nothing. The check of a proof took a missing look for one that had found nothing.

**Fix.** Busy counts only beside a look at each id that says "unused", in all four languages. The agent's trail used to drop those echoes, and now keeps them.

**Tests.** The vectors "a busy try…", and `TestNoChoiceOfAnAgentProvesAFalseAnswerAboutAnID`.

**Cost.** An echo for each id in the proof of a call with ids. **It needs rules 6** (`BusyShowsLooks`). An agent of 0.6.0 sends no such echo, and programs may be upgraded in any order,
so under rules 5 the stricter check would have turned each honest `ErrBusy` of a try with an id into `ErrUnavailable`.
