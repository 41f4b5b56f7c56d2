# A hand-over that stalled cost holders their locks

Found by an independent review of what the journal and the manual admitted.

**How it showed.** A hand-over that stalled for longer than a lease and a respite cost holders their locks.

**Cause.** A witness gave no respite once its log had the stop, since the new set might already be expiring the holder. Nor did the new set give any before its first batch, which waits for a coordinator. The model had never asked for that.

**Fix.** A witness that has crossed gives respites at once. One that has its own set's stop withholds them, and puts a random number in its gossip. It sends them once a majority of the next set has repeated that number without having the hand-over.
Any first batch of that set needs one of those, and so comes after the plea. No witness of the new set gives notice until a respite after that batch. These are rules 10 and 11 of [the model](../../models/members/rules.md).

**What does not work.** The model refutes both of these:

- Waiting a respite only from the crossing, as before. A member that crosses alone can then sign a notice, while the holder assumes on adopting the file that none has.
- Counting any member's answer. One that crossed, and restarted on an old disk, says that it has not. So only the processes that the stop lists count.

**Tests.** `TestAHolderOutlastsAHandOverThatStalls`, and `TestRespitesEndWhenAStalledHandOverGoesOn` for stale answers.

**Cost.** Between the stop and the hand-over a respite takes up to 40 ms and a round trip longer. A dead holder's lock can outlast a change by the time that the new set takes to open.

**Two more ways,** which a later fix closed:

- A witness gave no respite from when it had the hand-over until it had saved that and its first promise. A process that the stop lists now answers at once, from the sessions in its memory.
  It needs no note of that, since its key has signed no notice in the new set, and a witness begins by waiting out any respite. The model now has the hand-over and the seat as two steps.
- If the hand-over reached only the holder and a minority, the rest went on answering for the old set. A witness with an order now asks whoever pleads for the hand-over, and checks it like any other.

`TestAHolderOutlastsDisksThatStallInTheCrossing` and `TestAHolderOutlastsAHandOverThatOnlyAMinorityHas` failed before. While an order waits, each plea costs one more short message.
