# A large proof does not get past a gateway

**Found by** an independent test of cheating coordinators.

**How it showed.** A worker that could reach only gateways got false signed replies of 320 KiB. It refused them and saved a proof, but no witness received it, and the leader stayed. A lie of 128 KiB was convicted.

**Cause.** `returnToGateway` and `Uplink.Returned` discard anything above `maxReturned`, 256 KiB, and `stepHandover` uses direct links only.

**Fix.** A worker no longer pushes two kinds of small proof at its gateways. It offers them every proof as it does the witnesses, until each has taken it, and a gateway fetches a large one in portions.
The gateway checks it beside its turn, one at a time for each key, and hands it on. So a proof also survives a broken link.

**Test.** `TestALieOfAnySizeConvictsThroughAGateway`, with lies of 1 and 9 MiB.

**Cost.** One more round trip to the gateway for each proof. Like a witness, a gateway can hold a piece of up to 64 MiB for each key.
