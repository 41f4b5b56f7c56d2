# Clients never linked to a standby that had restarted

Found by an independent test that recorded calls under faults.

**How it showed.** Under 2,000 busy clients the standby was restarted, and 8 s later the leader was killed. No client was linked to the new leader, and the slowest calls took 4 to 5 s.

**Cause.** A session greeted the standbys once in its life. So every failover but its first met thousands of handshakes.

**Fix.** A session that loses a coordinator, or fails to dial one, greets the standbys again at its first work after 1 to 4 s. Its id sets that time, so the dials are spread.
In the tester's script all 2,000 were then linked, and the slowest call took 334 ms, on a quieter machine.

**Test.** `TestAClientLinksToAStandbyThatHasReturned`, also for a leader that returns as the standby.

**Cost.** While a standby is down, each busy client dials it every 1 to 4 s. A client that has been idle since the restart still dials only when it next has work.
