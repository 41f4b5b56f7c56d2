# Commands took busy witnesses for a shard that is down

**Found by** an independent test of leases, by reading. [Turning handshakes away](rolling-restart-redial-storm.md) brought it.

**How it showed.** 500 commands started at once, with all five nodes on one core of a loaded machine. In two runs, 197 and 349 of them failed with "shard 0 is not serving".

**Cause.** A command with no `--timeout` gives up once two checks find its shard down. A witness that turned the check away counted as unreachable, which is likeliest in a wave of commands.

**Fix.** Such a dial fails with `shell.ErrBusy`. A check counts for nothing if it met one while most witnesses are up, and the next waits twice as long, since checks add to the wave.
In three runs no command then called the shard down. In one of them 75 still failed, since they could not open a client in its 10 s.

**Test.** `TestWitnessesThatTurnHandshakesAwayAreNotTakenForDown`. `TestAWaveOfWorkersKeepsNoNodeOutAndIsNotLeftWaiting` checks that a real listener gives that error.

**Cost.** A shard that is both busy and down is reported later. `status` with a worker's profile still calls such a witness unreachable, but now says why.
