# A `run --once` in a script's trap ran its job, and did not record it

**Found by** an independent test of the fix for [nested-run-records-half-a-job](nested-run-records-half-a-job.md), which caused it. No release had it.

**How it showed.** A `run` lost its lock, and sent its script SIGTERM. The script's trap paid a refund under `run --once`. That job ran to its end and got no signal, yet its status was 76 and its id stayed free. The next delivery paid again.

**Cause.** The inner guard took any success for half a job if a guard above it had begun to stop, even one that had sent all its signals before the job began.

**Fix.** A guard takes a second name once it has sent every SIGTERM. An inner guard waits for that before it starts its command, and disregards those guards afterwards. They count again if its `run` gets a signal to stop, since a script may pass theirs on late.

**Test.** `TestTheJobIsItsWholeProcessTree`, in "but records one that begins after the outer's SIGTERM".

**Cost.** Each `run` reads its ancestors in `/proc` once more.

**Rejected.** Starting no job under a guard that is stopping. A script could then no longer tidy up under another lock, as it can in 0.4.0.
