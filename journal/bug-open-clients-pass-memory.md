# Open clients take a node past its memory (open)

Found by an independent test of the limits on sessions. The last release has it too.

**How it shows.** One key opens 12,500 clients and leaves them idle. None is refused, and witnesses with 256 MiB take 380 MiB. Calls were still served; no run had a hard limit.

**Cause.** Links are bounded by open files alone. Their goroutines and TLS buffers, about 28 KiB each, are in no share of the allowance.

**Left to try.** Bounding the links by the memory limit too. That would refuse clients which small nodes serve today. No fix was tried.

**Test.** `test/known/open-clients-pass-memory`, which is expected to fail.
