# A late grant passes for a wait behind a holder

**Found by** an independent test of [an earlier fix](reads-pass-a-fee-payment-unrecorded.md), with unchanged programs and a proxy.

**How it showed.** A fee payment waited 40 ms for its payer, and the leader's replies to its worker then came 2 s late. Reads that were called 1.25 s after the payer was free passed it. `Overtaken` said 2 ms at most, and no record was larger than 64 ms.

**Cause.** The wait ended at the latest time in the certificate that came with the grant. A certificate is of its delivery's last part, and a waiter that hears nothing gets its grant from the witnesses with its next renewal. So the whole delay counted as waiting. A leader could also have chosen a signer that it had served late.

**Fix.** The wait ends at a time that the grant cannot be before. That is the earliest signer's time of the last certificate that was for the grant's own part or an earlier one, and of that batch's own epoch. No format changes, and it works under rules 5.

**Test.** `TestAGrantThatComesWithARenewalPassesForNoWait`, which also holds a payer for 3 s on an honest cluster and allows no record of that.

**Cost.** A grant that comes with a later reply, as it may after a failover or a broken link, gives a record that is too large by up to the time between two renewals. So can a witness with a slow clock that signs the grant and not the receipt, by its clock's error. A worker cannot tell these from the cheat, and a record accuses nobody.

**What failed.** The earlier test delayed the grant by 200 ms, which ended before the next renewal.
Taking off no wait at all for such a grant was not tried: it would record the whole of a long and honest wait after one lost reply.
