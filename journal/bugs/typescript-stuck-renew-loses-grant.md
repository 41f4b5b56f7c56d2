# One stuck `Renew` cost a TypeScript worker its grant

Found by an independent test of the wrappers.

**How it showed.** A relay between worker and agent went silent on the connection of one `Renew`. Every other call got through, and the grant was lost all the same.

**Cause.** The next renewal was set only once the last had settled.

**Fix.** Each renewal sets the next for when half of the time that is left has passed, and a success puts that off.

**Tried.** A timeout on the call, as in Python, also aborted renewals that were only slow. A worker with 80 grants and 64 open files, on overloaded cores, lost grants that way. So the first call is left to run.

The old code lost them there too, in 5 of 14 runs. Renewals skipped the check for a free file, so dozens at a time built a request, met `EMFILE` and tried again within 10 ms. They now make that check, and no grant was lost in 7 runs.

**Test.** "a Renew that gets no answer is sent again before the grant is lost".

**Cost.** A grant can have three renewals open while its agent hangs.
