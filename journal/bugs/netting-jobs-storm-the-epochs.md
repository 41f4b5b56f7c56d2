# Many netting jobs at once stall the shard, and honest leaders are blamed

**Found by** an independent test.

**How it shows.** Sixteen clients each kept ten jobs of 10,000 legs under way. Another key's small calls took seconds, and some failed. Honest leaders got 4 to 129 delay records, and 2 to 12 epochs ended in half a minute.

**Cause.** A client's window counts requests, so all 1.6 million legs were in flight at once. Witnesses offer frames by their bytes, and allow the leader a second whatever the work.

**Partly fixed.** A session now sends a request of over 256 records only while those that are unanswered have at most 16,384 with it. `TestWideRequestsLeaveTheirClientAFewAtATime` shows that.
It costs a client that has several such jobs a round between them, and its later calls wait behind one that is kept back.

In one run, with all processes on five cores of a busy host, no epoch ended and no call failed. But the leader still got two delay records, and the slowest small call took 2.4 s.

**Left.** One job from each of the sixteen clients was over a second's work on those cores. The witnesses' share of offers and their patience would have to count records too, which was not tried. More patience is also more time for a cheat, so the share should come first.
