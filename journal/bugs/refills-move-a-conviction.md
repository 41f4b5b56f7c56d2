# After two witnesses get new disks, a second claim counts an old conviction again

Found by an independent test of 0.6.0. **It is open, and no fix has been built.**

**How it shows.** A coordinator is convicted once. In a later period, two of three witnesses are refilled within a minute. A claim from a new archive counts the conviction again as proved, and both claims verify.

**Cause.** A conviction is dated by any majority that saw it within a minute. A refilled witness states it with the time at which a peer handed the evidence over. The earlier fix assumed that refills are far apart, and its test has 600 s between them.

**What to try.** A witness whose disk is newer than the accused epoch could state the conviction as undated. But a statement has no way to say that, and to leave it out would lose a true conviction that comes to light late.
Better, the peer hands over its own date with the evidence, which also covers witnesses that were down. Either is a change of format, and needs rules 6 and both verifiers.

**Test.** `test/known/refills-move-a-conviction`.
