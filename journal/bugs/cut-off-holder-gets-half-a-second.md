# Behind an agent, a cut-off holder got half a second to stop

**Found by** an independent test.

**How it showed.** With a lease of 40 s, `Lost` closed 0.5 s before another worker had the lock, and not 4 s.

**Cause.** The agent took an ended stream for a caller that had gone, and cut the margin. But its own kernel ends the stream of a worker that lives.

**Fix.** A caller on the network keeps its whole margin.

**Test.** `TestCallersOnTheNetwork`, in "have time to stop when cut off".

**Cost.** A dead worker's long hold ends up to 5.5 s later.
