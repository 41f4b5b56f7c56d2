# A retired client takes the cluster to be down

**Found by** `TestNoWayToActOrReadOutlastsItsCredential`, in 6 of 16 runs under load.

**How it showed.** After `--retire-old-keys`, a worker behind a gateway got no `ErrDenied`. Its calls waited until their deadlines, and one that was queued would have waited for ever.

**Cause.** A running client learned of its retirement only from the hand-over. A gateway breaks its workers' links as it takes the new file, often before that has left, and no node admits the client again. A client that was paused or cut off missed it too.

**Fix.** When most of a shard's witnesses refuse a certificate that the session has been served under, its waiting calls end with `ErrDenied`, as `Open` does. A refusal is no proof, so the session keeps its locks, and the next call dials again. Having the gateway send before it hangs up would not help a client that was away.

**Test.** `TestAClientThatMissesItsRetirementIsStillTold`.

A worker that can reach only gateways needed [another fix](retired-worker-behind-gateways.md).

**Cost.** None while the links work.
