# A worker can move a grant to any later batch, and `verify` vouches for that batch and its time

Found by an independent test of 0.6.0.

**How it showed.** A reader added the stamps of its later proofs to an old one as hops. Both verifiers then said that the read was stamped and witnessed 3 s after the write that had replaced its value, which shows an arbiter a stale read by an honest provider.

**Cause.** A proof with hops has the header of its last hop, and the verifiers gave that batch, leader and time as the entry's own.

**Fix.** With a hop, or a certificate of a later epoch, both verifiers say that these only bound the entry, which may be much earlier. JSON has `or_earlier`, as it had for peeks. Proofs of format 1 have hops too, and get the same words.

**Tests.** `TestALaterBatchDoesNotDateAProof`, and "a later batch does not date a proof" in the second verifier.

**Cost.** An honest proof from just after a failover no longer claims a time either. `audit --job` gives that from the log.

**Not taken.** Refusing hops. A part that is delivered after a failover has no other proof.
