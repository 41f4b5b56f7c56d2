# A lone coordinator could add empty new-view batches without end

**Found by** the work on [padded openings](../evidence-room.md#padded-openings), which left it.

**Shown by** `TestEmptyNewViewsComeToAnEnd`, in the simulator. A coordinator logs no certificate, and keeps saying that it has restarted. The log had 1,090 unsettled batches after 30 s
and 1,150 after 60 s. It takes an altered coordinator and no honest one: within 10 s of the return of an honest one, they are settled.

**Cause.** New-view batches are exempt from the limit of 1,024 unsettled ones, and a checkpoint cannot pass an unsettled batch. Each is under a kilobyte.

**Fix.** A coordinator that has opened 32 epochs past the limit waits a second for its next, and about twice as long after each 32 more. It so adds 32 batches each time that its attack doubles in length, and under a thousand in a century.
The count is its own, so no other coordinator waits. It starts again when the log is back within the limit, or when a majority of witnesses restarts.

**Cost.** If the honest program is then started with the cheat's key, it waits for up to a thirtieth of the time that the shard has been stopped.
The test first asked for no growth at all between 30 s and 60 s, which only a limit could meet. It now allows 32 batches for each doubling, and has both kinds of honest successor.

**What failed.** Past the limit, witnesses doubled their wait before each further epoch of the same coordinator. The log then had 1,029 unsettled batches after 30 s, and 1,032 after 140 s.
But when the honest program was then started with that key, the shard stayed down for another 117 s. That wait grows with the attack, and a cap on it brings the growth back.

**Why a limit is no cure.** An honest successor has to open its epoch before it can get any certificate, so a limit on openings would let the cheat stop the shard for good.
A limit for each coordinator would do that to an honest one that keeps crashing.
