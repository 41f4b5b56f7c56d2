# Large writes over a thin uplink cost a lock

Found by an independent test of slow links. The first release has it too.

**How it showed.** Three writes of 1 MiB in a row, at 8 Mbit/s and with five witnesses, took 18 s and cost an unrelated lock.

**Cause.** Each write left six times side by side. So every link was full for 6 s, and renewals waited behind the copies.

**Fix** (`session/large.go`). A frame that exceeds a witness's share, 102 KiB with five, goes to one witness at a time. The other links stay free, and a frame that is certified meanwhile is not sent to the rest.
A witness gets its turn only once it has answered a greeting, so one that hangs keeps the frame from no other. The leader's link has no say, or it could put off the relays by not reading.

**Tests.** `TestALargeFrameLeavesForOneWitnessAtATime`, and `TestAHungWitnessKeepsALargeFrameFromNoOther`, which guards the fix. The case that showed it keeps its lock, and takes 8 s.

**Cost.** The witnesses offer such a write a round trip later, and one after another. On a thin uplink, f+1 of them have it sooner than before.
