# A salvage ignored the one witness that had data

An independent test of the tools emptied two witnesses of three, and put the survivor 100 ms away. `backup --salvage` saved 0 of 1,000 records and exited 0.

**Cause.** `poll` gave the rest 250 ms once any majority had answered, even an empty one. A new link needs four round trips, so the far dial was cancelled each time, and that witness was then left out for 3 s.

**Fix.** Only answers in good standing count towards the majority. Without one, a poll waits for all, and also asks those that it would have left out. A salvage names the witnesses that did not answer.

**Tests.** `TestASalvageWaitsForAFarWitness`, `TestAWitnessThatRefillsHidesNoFarOne` and `TestASalvageNamesTheWitnessesThatItLacks` in `follow`.

**Cost.** Without a good majority, each poll waits 3 s for a witness that hangs.
