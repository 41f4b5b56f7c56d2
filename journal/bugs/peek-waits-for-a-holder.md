# `Peek` waited for as long as a job across shards held its record

**Found by** an independent test.

**How it showed.** A worker's packets to its home shard were lost for 100 ms as it began an `Acquire`. A peek at its record in the other shard, made just then, returned only at the release, 6 s later.

**Cause.** A pin can be granted before its home's request is in the log. The home then answers that the request is not open, as it does for one that has decided. The peek asked only once, and then waited for the pin to go.

**Fix.** The peek asks the home again each time that it looks. From rules 6 the home also says that a request which is yet to arrive has not decided, so the peek need not wait for that either.

**Tests.** `TestAPeekWaitsForNoPinThatCameBeforeItsHome` and `TestAHomeThatIsYetToBeMadeHasNotDecided`.

**Cost.** A peek that waits for a decided transfer's write sends two operations for each look, in place of one.
