# Rolling restarts kept a dead holder's lock

Found by an independent test that followed public reports about other lock services.

**How it showed.** With a witness restarted every 4 s, a dead holder's lock with a lease of 20 s was still held after 63 s.

**Cause.** Timers live in memory, so a started witness timed every silence from zero, and an expiry needs f+1 witnesses to have timed a whole lease.

**Fix.** Each second a witness tells its peers of the silences that it has timed for over two seconds, and a peer takes the longer count. That is safe since witnesses do not lie: the count began after the worker sent its renewal, and
time in transit is lost, not gained. A count never reaches back beyond a sign of life that the hearer has had. The message is sent only under rules 2, since older nodes cannot read it.

**Not chosen.** Log time, which rests on wall clocks, and saving timers, which would not cover an emptied disk.

**Tests.** `TestRollingRestartsNeitherStretchNorCutADeadHoldersLease` and `TestAPeersCountIsAdoptedOnlyForTheSameSilenceAndBackToASignOfLife`. The simulator checks every notice against true time.

**Cost.** A walk over the timers each second, and no message while all sessions renew. If all witnesses restart together, leases still start afresh, as after any outage.
