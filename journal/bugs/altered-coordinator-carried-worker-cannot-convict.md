# A large proof does not get past a gateway

**Found by** an independent test of cheating coordinators.

**How it showed.** A worker that could reach only gateways got false signed replies of 320 KiB. It refused them and saved a proof, but no witness received it, and the leader stayed. A lie of 128 KiB was convicted.

**Cause.** `returnToGateway` and `Uplink.Returned` discard anything above `maxReturned`, 256 KiB, and `stepHandover` uses direct links only.

**Open.** No fix has been tried.

**Case.** [test/known/altered-coordinator-carried-worker-cannot-convict](../../test/known/altered-coordinator-carried-worker-cannot-convict)
