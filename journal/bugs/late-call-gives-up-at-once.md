# A call made late in an outage gave up at once

Found by an independent test of the clients.

**How it showed.** An `Apply` made 29 s into an outage gave `ErrUnknownOutcome` 2 s later, because another goroutine's call had been waiting from the start.

**Cause.** The session counted 30 s once for all its calls.

**Fix.** Each call notes the count when it is made, and gives up once it has had 30 s of its own. The count still leaves out the client's own pauses.

**Test.** "a call late in an outage" in `TestCallsEndAlikeWithinAndAcrossShards`.

**Cost.** After 30 s of outage, a session looks through its requests about once a second.
