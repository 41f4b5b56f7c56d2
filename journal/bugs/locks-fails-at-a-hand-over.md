# `locks` failed while the witnesses handed over

**Found by** an independent test of changes of members.

**How it showed.** `locks --all` ran in a loop while all witnesses were replaced three times. It failed 3 times in about 120, once with the advice to start witnesses that were running.

**Cause.** It learned the cluster file once. A hand-over after that left it asking witnesses that had left, or had yet to take up their seats.

**Fix.** If a witness answers in that way, the question learns the file again and is repeated, for up to 5 s. That covers `locks` in all its forms, `evict` and the dashboard's lists. They also took a witness's number from the shard's file and looked it up in the profile's, which may be newer, and now use one file for both. The same loop then ran 940 times through 15 such changes with no failure.

**Test.** `TestLocksAreListedThoughAllWitnessesHandOverMeanwhile`.

**Cost.** If a shard is down while one of its witnesses has no seat, the error comes 5 s later. `status` still shows the moment that it meets.
