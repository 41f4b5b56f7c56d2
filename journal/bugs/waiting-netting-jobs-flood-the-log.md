# Netting jobs that only wait write 24 MB of log a second

**Found by** an independent test.

**How it showed.** Thirty clients each had a job of 16,000 legs that the shard had no room for. Each was sent again every second, and the log keeps what it refuses.

**Cause.** A session sends a frame's worth of refused requests after each pause, but always at least one. A request can be 24 frames long.

**Fix.** A long request that has been refused again rests for as long as it has already waited, up to a second for each 64 KiB. Short ones go on as before. The rest ends as soon as one of the session's own wide requests does, since that makes room.

**Test.** `TestALongRequestThatWaitsForRoomIsSeldomLoggedAgain`. On real processes the log grew by 2.2 MB a second while the rests were still lengthening.

**Cost.** Once other clients have made room, such a job may wait as long again, and at most 24 s.

**Not built.** A short operation that asks for room would spare that wait, but is a new verb.
