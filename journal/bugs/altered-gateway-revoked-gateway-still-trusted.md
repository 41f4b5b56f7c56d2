# Workers still believe a revoked gateway

**Found by** an independent test of cheating gateways.

**How it showed.** Ten seconds after its revocation, a gateway greeted new workers with an older certificate and told them that their sessions had ended. Five of 18 holders lost their locks.

**Cause.** `isGateway` does not know of revocations. A worker returns to its preferred gateway on a certificate of any age, and then trusts it in `receiveSkipped`.

**Fix.** Workers are still told of no revocation. They go by what a revoked gateway cannot do, which is to complete a round.

- A session that has started moves only to a gateway that shows a certificate newer than the session's last one at the time of asking. That includes the spare, when the carrier dies. A session that has yet to start sends only a knock, which has no request.
- A gateway's word that the session cannot go on makes the worker leave it. The session ends when a gateway with another key says the same, or the witnesses do.
  The first gateway's repetition does only if no other route has served the session and it holds no lock. A session with no request still starts again at once, since nobody notices.

Telling workers of revocations in certified parts was not built. It changes the ledger's rules, and helps no worker whose gateway keeps those parts back.

**What is left.** A worker that the gateway carried when it was revoked sends it requests until it moves, about 300 ms after the first goes unanswered.

**Tests.** `TestARevokedGatewayEndsNoSessionAndIsGivenNoRequest`, for each kind of refusal. `TestAWorkerLeavesAGatewayThatRefusesIt` used to demand that the lie fails a call, and now demands that it fails none and costs no lock.

One of 300 random runs then failed in the checker of leases. A lying gateway had forged the session's next frame, and the checker counted the holder's lease from the time at which the worker had sent that, which was never. It now counts from the last renewal that the worker did send.

**Cost.** A move from a gateway that has died takes one round more, and a check of a certificate. A true refusal takes a move, or half a second with a single gateway and no direct route.
