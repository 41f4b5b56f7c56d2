# A revoked coordinator can stall a shard

**Found by** an independent test of cheating coordinators.

**How it showed.** A revoked coordinator sent each witness up to five unsigned proposals of 11 MiB a second. Reads nearly stopped, and a change to remove it had not taken effect after 30 s. There was no evidence.

**Cause.** `receiveNewView` parses the body in the witness's own turn, with no prior check of signature or revocation. Each takes about half a second, during which its peers think it down.

**Open.** No fix has been tried.

**Case.** [test/known/altered-coordinator-revoked-key-stops-the-shard](../../test/known/altered-coordinator-revoked-key-stops-the-shard)
