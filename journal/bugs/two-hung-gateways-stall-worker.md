# A worker waits 2 s when its gateway and its spare both hang

**Found by** our own tests of gateways.

**How it shows.** Its calls wait about 2 s, though other gateways work. It [keeps its locks](dead-gateway-hosts-cost-locks.md).

**Cause.** `downAfter` takes two silent gateways for an overload, and waits two renewals before it dials others.

**Tried.** With `downAfter` at 500 ms in every case, the write took 658 ms. But a worker whose gateways were only slow then gave up on all four within 1.5 s, and dialled the witnesses.

**Open.** A worker hears the same from two gateways that hang as from two that are overloaded: nothing.
`TestAWorkerSoonLeavesAGatewayAndASpareThatBothHang` wants a third gateway within 1 s of such a silence, and `TestSlowGatewaysMakeAWorkerNeitherDialNorSendMore` forbids one for 1.5 s.
The second guards against [the collapse of 25,000 clients](../gateways.md#25000-failure-detectors), so it wins. Letting only holders or writers dial sooner would pass both tests, but in that crowd nearly every client is one.
