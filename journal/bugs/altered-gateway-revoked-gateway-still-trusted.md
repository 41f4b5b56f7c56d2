# Workers still believe a revoked gateway

**Found by** an independent test of cheating gateways.

**How it showed.** Ten seconds after its revocation, a gateway greeted new workers with an older certificate and told them that their sessions had ended. Five of 18 holders lost their locks.

**Cause.** `isGateway` does not know of revocations. A worker returns to its preferred gateway on a certificate of any age, and then trusts it in `receiveSkipped`.

**Open.** No fix has been tried.

**Case.** [test/known/altered-gateway-revoked-gateway-still-trusted](../../test/known/altered-gateway-revoked-gateway-still-trusted)
