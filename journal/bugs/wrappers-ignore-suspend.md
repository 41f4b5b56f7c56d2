# After a suspend, the wrappers vouched for a lock that had passed on

Found by an independent test that followed up leads in the clients. It staged the suspend with SIGSTOP and a preloaded library; no machine was suspended.

**How it showed.** Another client had taken and written the record, and `remaining()` still answered 4.4 s, until `Watch` came back.

**Cause.** `time.monotonic` and `performance.now` stand still while the machine sleeps.

**Fix.** Python reads `CLOCK_BOOTTIME`, and its `lost` event reads that clock whenever it is asked, so one that was fetched before the sleep is right too.
Node has no such clock, but `os.uptime` counts sleep in steps of 10 ms. The wrapper adds to `performance.now` the largest lead that the uptime has ever had.
`Date.now` was the other candidate, but a step of the time of day would then lose locks. The limits on retries use the same clocks.

An `AbortSignal` cannot read a clock, so a TypeScript job must read `grant.lost` afresh. One that it has kept aborts when `Watch` answers.

**Tests.** "The time of a suspend counts" in both languages, and `test_an_event_that_was_taken_before_a_suspend_shows_the_loss`. All failed before.

**Cost.** In Node, each look at `lost` reads `/proc/uptime`.
