# An outage did not count towards an `Apply`'s 54 seconds

Found by an independent test of the fixes to the Go client.

**How it showed.** An `Apply` waited behind a hold of 75 s, with most witnesses paused for 65 s of it. It then wrote.

**Cause.** The ledger's window runs on the log's age, to which an outage adds a second at most.

**Fix.** The client [withdraws the job by its own clock](apply-across-shards-writes-after-54s.md). The release goes out as soon as the cluster answers. The call waits for that answer, so its outcome is known.

**What no fix can reach.** An `Apply` that has been sent still runs if its turn comes before its release does, in the first rounds after the outage. It then gives nil.
A batch has no time until it is certified, and one that was made in the first second of an outage can be certified in its last. So no rule of the ledger could refuse just the late ones,
and a rule that went by the witnesses' time of day would also fail calls at every step of their clocks. It is [a known issue](sent-apply-runs-after-outage.md).

**Test.** `TestCallsEndAlikeWithinAndAcrossShards`, "and with an outage meanwhile" and "an Apply that an outage keeps unsent".

**Cost.** An `Apply` with a later deadline no longer outwaits an outage of over 54 s, unless it was sent and its records are free.
