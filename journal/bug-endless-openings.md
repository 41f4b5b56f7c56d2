# A lone coordinator can add empty new-view batches without end (open)

**Found by** the work on [padded openings](evidence-room.md#padded-openings), which left it.

**Shown by** `TestEmptyNewViewsComeToAnEnd`, in the simulator. A coordinator logs no certificate, and keeps saying that it has restarted. The log has 1,090 unsettled batches after 30 s
and 1,150 after 60 s. It takes an altered coordinator and no honest one: within 10 s of the return of an honest one, they are settled.

**Cause.** New-view batches are exempt from the limit of 1,024 unsettled ones, and a checkpoint cannot pass an unsettled batch. Each is under a kilobyte.

**What failed.** Past the limit, witnesses doubled their wait before each further epoch of the same coordinator. The log then had 1,029 unsettled batches after 30 s, and 1,032 after 140 s.
But when the honest program was then started with that key, the shard stayed down for another 117 s. That wait grows with the attack, and a cap on it brings the growth back.

**Why a limit is no cure.** An honest successor has to open its epoch before it can get any certificate, so a limit on openings would let the cheat stop the shard for good.
A limit for each coordinator would do that to an honest one that keeps crashing.
