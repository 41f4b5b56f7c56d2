# The wrappers' lines of waiting calls stalled holders

Found by an independent test of [the fix that keeps those calls in order](later-calls-pass-waiters.md). No release had it.

**How it showed.**

- A TypeScript holder started 30,000 reads of one other record. Its event loop stood still for 24 s on a busy machine, and it lost its lock. Before that fix it stood for 3 s, and committed.
- In both wrappers, an `acquire` with `no_wait` waited until its timeout behind a call that had no file. If that call waited for the caller's own lock, neither could go on.
- 2,600 waiting Python threads took 85% of a core, where they had taken 50%.

**Cause.** Each call searched its record's whole line: in TypeScript on arriving, waking and leaving, and in Python ten times a second. The line knew nothing of `no_wait`.

**Fix.** In TypeScript a line is a linked list, whose places know the nearest earlier writer. Python searches again only when the call ahead has left.
A call with `no_wait` that conflicts with a waiting one is busy, as it is when both reach the agent.

**Tests.** In each wrapper, "a call that must not wait is busy behind one that waits for a file". Also "a long line of calls does not keep the event loop from its renewals" and `test_a_call_that_waits_for_its_turn_searches_its_line_once`. All four failed before.

**Cost.** Such a busy call has not asked the agent, so it is busy even if its `once` id is done. Letting it pass would have broken the order. An interrupted Python call keeps its place for up to a second.
