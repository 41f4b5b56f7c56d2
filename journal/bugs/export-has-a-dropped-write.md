# An export had a write that the cluster then dropped

An independent test of outages found this. Of three witnesses, one was cut off and another could not hear the third, which alone stored a payment. The leader died. `export` succeeded with the payment.
The next epoch opened without that witness, so the balance fell, and the feed refused the export's cursor. `backup` took the same cut.

With no leader, a cut takes the log's tail without a certificate, up to the highest tip of a majority. That keeps every acknowledged write. But if only a majority answers, one witness may be alone with that tip.

Neither end is safe there. The absent witness may have the batch too, and then the write may have been acknowledged. So `taking.lasting` refuses an uncertified end, unless a majority has it, or all answer and no epoch can open without it.
Witnesses that hear each other copy the tail, so a cut still needs no coordinator. `--salvage` takes the tail, says that it is a salvage and prints no cursor. It keeps only the vouchers of those that have the tail, so a backup says the same when it is read.

`TestACutRefusesATailThatTheNextLeaderMayDrop` fails without the fix. The cost is a refusal when there is no leader, a witness is away, and the others cannot copy from each other.

A majority's copies are not quite a certificate. A witness may copy a batch after it has signed a view change without it, and a leader that was paused with that view change could still use it.
That needs the witnesses to stay in the unopened epoch for all of the cut's five seconds of waiting. We have not reproduced it, and a voucher does not show it.
