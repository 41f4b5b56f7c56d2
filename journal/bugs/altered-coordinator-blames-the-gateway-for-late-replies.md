# A leader can pass its delay off as a gateway's

**Found by** an independent test of cheating coordinators.

**How it showed.** The leader answered a gateway promptly, held the worker's replies for 120 to 160 ms, and then left a gap so that the worker asked again. `audit` had all 60 in doubt and none late. The symptom has since moved from `audit` to `claim`.

**Cause.** As first traced: the worker names the same gateway when it asks again, and `heed` took any frame with a `Via` for a move. Only the time until the gateway's own answer was then counted.

**Open.** No fix has been tried.

**Case.** [test/known/altered-coordinator-blames-the-gateway-for-late-replies](../../test/known/altered-coordinator-blames-the-gateway-for-late-replies)
