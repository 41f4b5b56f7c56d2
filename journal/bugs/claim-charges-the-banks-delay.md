# A worker's own outage is claimed against the provider

**Found by** an independent test of claims.

**How it showed.** One worker lost its whole network five times for 0.8 s, while another was served promptly. The claim charged the coordinator with five late replies.

**Cause.** A claim checks that the witnesses were fit, and deducts pauses of the worker's process. Nothing records that the worker could reach no witness either.

**Open.** No fix has been tried.

**Case.** [test/known/claim-charges-the-banks-delay](../../test/known/claim-charges-the-banks-delay)
