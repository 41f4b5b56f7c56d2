# A change of members forgets the memory of a witness that is down

**Found by** an independent test.

**How it showed.** The smallest witness was down during a change of the retention. Its limit on ids without a date was then gone, and the shard took four times as many. When it returned, the shard was full for good.

**Cause.** The ledger kept witnesses' allowances by their places in the cluster file, and cleared them for each new file.

**Fix.** A change to rules 6 or under them moves each allowance to its witness's new place, by key. Only those of witnesses that leave are dropped.

**Test.** `TestAWitnessThatStaysKeepsItsAllowanceThroughAChange`.

**Cost.** None. To be rid of a dead witness's limit, replace that witness.
