# The widest locks on new names pass the allowance (open)

**Found** when the tests of the worst case went back from 256 records to 16,384.

**How it shows.** One key locks and releases that many new names in every batch. The ledger then keeps 75 to 78 MiB where its allowance is 63, and 76 after twice as many batches.

**Cause.** Half is the table, whose lapsed names are freed some batches later. A third is the undos of unsettled batches.

**No fix has been tried.** To charge for lapsed names would change which requests are refused, so it needs new rules.

**Test.** `TestTheWidestLocksOnNewNamesStayWithinTheAllowance`, which also fails outright at 1.5 times the allowance.
