# The packages counted a promise on a clock that a time daemon steers

**Found by** reading the code.

**How it showed.** It was not seen in a running system. A daemon can slew a clock by a twelfth, and an agent's margin is a tenth of the hold. A slow worker with a fast agent, or a slow worker alone after a short wait, could believe in a grant that had passed on.

**Cause.** Python and Java believed all of `validMs`, and TypeScript nine tenths of what was left of it. Java and Node have no raw clock.

**Fix.** All three believe nine tenths of the whole, and [renew first](long-wait-gives-two-holders.md) after a wait of over a third. With a worker a twelfth slow and an agent a twelfth fast, the worker stops at 0.98 of the hold and the locks go at 1.02.

**Test.** `test/streams`, `test_a_worker_with_a_steered_clock_stops_a_tenth_early`. It checks the tenth, and slews no clock.

**Cost.** To outlast the same pauses, they renew after a quarter of the time in place of a third.

**What remains.** Their timers stop while the machine sleeps. Asking whether a grant is lost reads a clock that does not, but a job that only waits to be told hears of it up to a quarter of the promise after waking.
