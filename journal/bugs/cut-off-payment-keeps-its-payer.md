# A worker that was cut off from the fee account's shard kept its payer locked

**Found by** an independent test.

**How it showed.** A payment waited behind a holder of the fee account, and its worker lost its links to that shard. Two minutes later the payer was still locked, though both shards served everybody else.

**Cause.** At 54 s the worker only sent the post's release, and kept the pins until the home should answer. A call of an agent or a command has no such limit, and did not even do that.

**Fix.** A post that is withdrawn while its home is silent orphans its pins, and the witnesses ask the home how they end. A call with no limit withdraws its post after 30 s of silence, as it gives up any other place, and tries again. The call itself still waits for the home's word on whether it ran.

**The same elsewhere.** A job could also be cut off before its post, while its pin still waited. Its open's grant was taken back, but the session had by then passed it over in its search for late jobs, and never looked again. So the pin was kept without limit once it was granted. A request that is recalled now enters that search again, as `TestAJobWhoseHomeIsRecalledIsStillWithdrawnInTime` shows.

**Not chosen.** Orphaning at every withdrawal is as safe. But with a healthy home it frees the pins later than a release does. Failing the call instead freed the payer only after 84 s, and made a known outcome unknown.

**Tests.** `TestAWithdrawnPostFreesItsPinsWithoutItsHomesAnswer`, and `TestAPaymentThatIsCutOffFromItsFeeAccountFreesItsPayer`, which also goes through an agent. The payer is free after 54 s, as with an ordinary payee.

**Cost.** A timer for each post. A call with no limit loses its place at the fee account in an outage of that shard of over 30 s.
