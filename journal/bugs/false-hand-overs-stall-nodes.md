# False hand-overs stalled the nodes

**Found by** a reading of the fix for [node-stranded-by-changes](node-stranded-by-changes.md), which lets clients bring hand-overs, and then shown on real processes.

**How it showed.** One worker sent false hand-overs flat out to three witnesses and the leader, all on three cores. Another's small writes took 1 s at the median, against 3 ms.

**Cause.** A node checked the signatures of each in its core's turn, and did nothing about a false one. A gateway is not affected: it hangs up on a worker that sends any.

**Fix.** After a false one, a node checks none from that link for a second. That goes for servers too. The writes then took 19 and 24 ms in two runs, and 20 ms beside a flood of junk that needs no check.
The node does not hang up, since a client passes on a witness's hand-over unchecked, and a lying witness could then cut its links.

**Cost.** A true hand-over that follows a false one on the same link must be sent again. Nodes ask every 2 s.

**Test.** `TestALinksFalseHandOversAreCheckedOnlyOnceASecond`.
