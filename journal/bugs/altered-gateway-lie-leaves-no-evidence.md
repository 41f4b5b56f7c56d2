# A gateway's forged write is refused, but not kept as proof

**Found by** an independent test of cheating gateways.

**How it showed.** A gateway changed a worker's write and signed the bundle. Nothing false was saved, but the only trace found was a warning in the provider's log.

**Cause.** The coordinator logs and hangs up, and the witnesses close the offer. None of them keeps the signed bundle.

**Open.** No fix has been tried.

**Case.** [test/known/altered-gateway-lie-leaves-no-evidence](../../test/known/altered-gateway-lie-leaves-no-evidence)
