# failovers-hide-a-held-write

An independent test with an altered coordinator found it. Two coordinators held a write for 10 s with no record.

**Cause.** Each epoch restarted all debts.

**Fix.** Offers, expiries and parcels remember the leaders that left them, and each gets a record after two epochs and a second. An old debt deposes nobody, or each successor would fall. The cost: two honest leaders that fail in a row can get a record.

**Test.** `TestFailoversWipeOutNoDebt`. [excuses.md](../excuses.md) has the shared cause and what is left.

## The order

The delay was then recorded, but the later reads kept their place. A held batch is stored, so the next epoch inherits it.

**Fix.** A witness echoes no proposal that lacks a write which has waited a second, and has a request for its record that was sent over a second after it (`hold/bar.go`). If f+1 have the offer, nobody can store that batch. A missing echo is a lost message to the rules of epochs, so their models are unchanged.

An honest leader must never cut such a batch, since it cannot take one back. After an outage the open offers are seconds apart, and a new leader used to cut a batch of the first that came. With the bar alone, it lost one epoch after another and the write was never granted. So it now waits until f+1 witnesses have stored its new-view batch, which they do after sending their offers, and up to 300 ms for frames that were only named.

**Cost.** A failover in which writes wait takes up to one more period of gossip, 20 ms. An honest leader that wakes from a pause of over a second can lose its epoch. A proposal is parsed before its echo only while an offer is overdue.

**Tests.** Those in `liar/bar_test.go`. [Large frames](failovers-pass-a-large-write.md) are left out.
