# Clients held back a light load behind a witness that stuttered

**Found by** a study of 0.5.0's limits.

**How it showed.** A needed witness stopped for 150 ms in every 200. The nodes were nearly idle, yet 26 to 51% of a light load was served, and the rest piled up in the clients.

**Cause.** Each long round shrank a client's window, and each short one reset its base. So the window stayed at its floor.

**Fix.** A window shrinks only once answers have been late for 55 ms on end. [The journal](../overload-door.md#a-pause-or-a-queue) has the numbers.

**Tests.** `TestALightLoadIsServedBehindAWitnessThatStutters`, `TestAWindowTakesOnlyARunOfLongRoundsForAQueue` and the scenario `stutter-witness`.
