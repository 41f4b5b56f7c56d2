# Commands took busy witnesses for a shard that is down

**Found by** an independent test of leases, by reading. [Turning handshakes away](bug-rolling-restart-redial-storm.md) brought it.

**How it showed.** Against three stand-ins that turn every handshake away, a command's wait ended after 3 s with "no witness answers".

**Cause.** A command with no `--timeout` gives up once two checks find its shard down. A witness that turned the check away counted as unreachable, which is likeliest in a wave of commands.

**Fix.** Such a dial fails with `shell.ErrBusy`. A check counts for nothing if it met one while most witnesses are up, and the next waits twice as long, since checks add to the wave.

**Test.** `TestWitnessesThatTurnHandshakesAwayAreNotTakenForDown`. `TestAWaveOfWorkersKeepsNoNodeOutAndIsNotLeftWaiting` checks that a real listener gives that error.

**Cost.** A shard that is both busy and down is reported later. `status` with a worker's profile still calls such a witness unreachable, but now says why.
