# Fast dates blame honest leader (open)

Found by an independent review of what the journal and the manual admitted.

**How it would show.** A key that dates its requests ahead may earn a delay record for an honest leader that is often slower than the tolerance.

**Attempts.** In the simulator, one of three busy clients had a clock that was ahead by 0.9 or 2 times the delay of the leader's links. That delay was 20, 100 or 250 ms, in either direction. No run of 15 s left a record at the witness that was watched. A leader that is slow only now and then was not tried.

Those runs used the real client, which dates its frames by the witnesses' clocks. It takes an altered one.

**Cause.** A witness ignores only dates that lie after it saw the batch. A slow link to the leader leaves room for a false date before that, so an earlier read looks as if it had overtaken a write. [Why it is left](../held-writes-review.md#what-is-left).

**What failed.** A leader that [keeps each request back until its date](far-leader-gets-delay-record.md) got no record in the test's case. But it got one again when the key relayed the same reads through the witnesses.
It must stamp an offer at once, whatever its date. Witnesses would have to keep such a relay back too, which was not tried.

A [rule for records](far-leader-gets-delay-record.md) that ignores such dates ended the bug, and let a leader that holds writes go unrecorded.
Witnesses never see a read before its batch. So a read that is dated 39 ms ahead and travels for 40 looks to them just like an honest one that travels for 1, to a leader that holds writes.

**Test.** `TestReadsThatAreDatedAheadEarnAnHonestLeaderNoRecord`, which is expected to fail. With 40 ms to the leader, reads that are dated 39 ms ahead earn it a record within 2 s. True dates earn none.
That holds with 100 seeds. When the key read only half of the busy records, 4 seeds of 60 left no record.
