# A leader can pass its delay off as a gateway's

**Found by** an independent test of cheating coordinators.

**How it showed.** The leader answered a gateway promptly, held the worker's replies for 120 to 160 ms, and then left a gap so that the worker asked again. `audit` had all 60 in doubt and none late. The symptom has since moved from `audit` to `claim`.

**Cause.** As first traced: the worker names the same gateway when it asks again, and `heed` took any frame with a `Via` for a move. Only the time until the gateway's own answer was then counted.

**Fix.** A frame that names a gateway ends with a token for its link. `heed` now counts a move only if the gateway or that token is new. A link that lasts loses nothing, so a reply that is asked for again on it had not reached the gateway.
The call is then timed to the gateway's pass of the batch that brought the reply.

**Test.** `TestAReplyThatComesAnewIsChargedToWhoeverLostIt`. It also breaks the worker's link to the gateway, which a comparison of gateways alone would charge to the provider. The fix costs nothing.

A leader that forces a real move needed [another fix](forced-move-excuses-a-late-reply.md).
