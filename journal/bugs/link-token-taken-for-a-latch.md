# A link's token could become a latch

A frame that names a gateway ends its tokens with the link's number, which the gateway chooses, and eight zero bytes. A frame with over 63 requests has no latches. In a frame that was both, the first request took the link's token as its latch.

A gateway that knew one secret whose latch ends in eight zero bytes could then release that lock while its worker trusted it. Finding one takes about 2⁶⁴ hashes, once for all clusters, where a latch is meant to cost 2¹²⁸.
A review found it by reading. `TestALinksTokenIsNoLatch` gives the gateway such a secret. No operation now takes the last token of a frame that names a gateway.
