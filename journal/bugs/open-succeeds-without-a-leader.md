# `Open` succeeded with every coordinator dead

Found by an independent test of the Go client.

**How it showed.** `Open` returned a client in milliseconds, whose first call then waited until its deadline.

**Cause.** It took a witness's word for who leads, and a witness names the last leader for as long as there is no other.

**Fix.** It waits for the leader's own greeting. A client that reaches the leader only through the witnesses gets none, so a certified answer to [its probe](open-fails-when-any-shard-is-down.md) does too.

**Test.** `TestOpenNeedsALeaderThatLives`, which failed before.

**Cost.** `Open` includes the handshake with the leader, which the first call used to wait for.
