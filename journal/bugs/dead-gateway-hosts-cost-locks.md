# Holders go direct too late when all gateways vanish

**Found by** an independent test of gateways.

**How it showed.** Four gateways died without closing their links. All 12 holders lost their locks at the default lease, though the nodes were in reach.

**Cause.** A client goes direct only once every gateway is down. It tries two at a time, for 2 s a pair, which outlasts its 4.5 s of trust.

**Open.** No fix has been tried.

**Case.** [test/known/dead-gateway-hosts-cost-locks](../../test/known/dead-gateway-hosts-cost-locks)
