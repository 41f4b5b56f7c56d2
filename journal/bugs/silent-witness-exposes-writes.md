# One witness that did not hear a client left its writes unprotected

Found by [trying the hold rule as its opponent](../held-writes-review.md).

**How it showed.** With a writer's link to one witness silent, the leader held its write for 200 ms and answered a later read meanwhile.

**Cause.** A client relayed to just f+1 witnesses. With one of those deaf, the f that held batches left a majority that did not.

**Fix.** A client relays each write to every witness that it has a link to. Relaying to the rest only once a write is late would be cheaper, but leaves that time open, and the leader decides how long rounds usually take.

**Test.** `TestASilentWitnessCostsAWriteNoProtection`.

**Cost.** Five relays and offers for each frame with a write, in place of three. At 20,000 grants a second, a tenth of them transfers, five witnesses used about 4% more processor time. That machine was
too busy to show a change in latency, and the peak was not measured. Where the links are the limit it is far more: the simulator's overload case, with three witnesses, carries 5,860 jobs a second in place of 7,870.
