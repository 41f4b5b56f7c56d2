# A retired worker behind gateways was not told so

**Found by** testing the fix for [retired-client-is-not-told](retired-client-is-not-told.md).

**How it showed.** An agent that could reach only its gateway was paused while its certificate was retired. Its calls then got `ErrUnavailable`, and one without a deadline was still waiting after 150 s.

**Cause.** A client believes only a hand-over, or the refusals of most witnesses. The gateway refused the handshake, so neither could reach it.

**Fix.** A gateway lets a retired client finish the handshake, sends it the hand-over that ends its set, and hangs up. The client checks that as it does any other.
It gets no link, and no hand-over of a set that did not admit it. Believing the refusal itself would have let one lying gateway tell good workers that they are retired.

**Tests.** `test/known/retired-worker-behind-gateways`, which needs a real network, and `TestARetiredClientGetsNoLinkAndOnlyTheHandOversOfItsOwnTime`.

**Cost.** One more answer in a link's greeting. A client that has also missed the change of owner cannot recognise the gateway, which is [another bug](node-stranded-by-changes.md).
