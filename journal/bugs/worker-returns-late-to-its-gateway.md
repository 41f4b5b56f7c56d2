# A worker took up to 8 s to return to its gateway

**Found by** running `TestAWorkerGoesDirectWhileEveryGatewayIsDown` with other seeds, in the simulator.

**How it showed.** Both gateways were killed and started together. In 7 of 25 runs the worker was back on its own gateway only after 4.4 to 5.9 s, where the manual says 4. It was on the spare meanwhile, so no call waited.

**Cause.** A direct worker moves to the first gateway that answers. Its own gateway's answer came just after, and was ignored by the rule that keeps a gateway which has just been left from taking the session back. The next survey came 1 to 4 s later.

**Fix.** That rule does not apply after a move from the direct route, which has left no gateway. All 25 runs then took 3 s at most.

**Test.** `TestAWorkerIsSoonBackOnItsGatewayWhenAllReturnTogether`. On real processes, 100 workers had their former spread over two gateways after 3 s in two of two restarts. Without the fix, one of two took over 6 s.

**Cost.** None: the second move only comes sooner.
