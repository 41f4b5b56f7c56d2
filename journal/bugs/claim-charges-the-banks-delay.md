# A worker's own outage is claimed against the provider

**Found by** an independent test of claims.

**How it showed.** One worker lost its whole network five times for 0.8 s, while another was served promptly. The claim charged the coordinator with five late replies.

**Cause.** A claim checks that the witnesses were fit, and deducts pauses of the worker's process. Nothing records that the worker could reach no witness either.

**Fix.** A session already greets the witnesses once a frame has waited for 150 ms. If neither a majority nor the leader answers in another 150 ms, it reports all the time since it last heard either as time away. Gateways do the same.
That time may reach back into laps that have been sent, so `core.AddLap` moves the excess into those. No format changes.

**Test.** `TestTheBanksOwnNetworkOutageIsNotClaimed`, for a worker and for a gateway. The fix sends no new message.

**Two more forms.** An outage under 300 ms was over before the greeting had been out for long enough: 119 ms of 200 were charged.
And an independent test of gateways found that a session which only waits for a grant has no frame out, so it greeted nobody, and an outage of 400 ms was charged.

**Their fix.** A session that awaits any reply greets the witnesses once it has heard nothing for a usual round and four looks at its clock. That is 20 ms with a frame out, and 40 ms for a gateway or the first waiter.
What excuses is unchanged: the leader and a majority must both be silent for 150 ms. A lower threshold was rejected, since a leader can keep witnesses busy for tens of milliseconds.
A greeting that an outage drops is late by TCP's 200 ms anyway.

**Tests.** `TestTheBanksOwnShortOutageIsNotClaimed`, `TestAGatewaysOwnOutageDuringAWaitIsNotClaimed` and `TestAWorkersOwnOutageDuringAWaitIsNotClaimed`, all in the simulator.

**Cost.** Up to 25 greetings a second to each witness from a waiter or a quiet gateway, and three more for a late frame. It has not been timed.

**Left.** An outage that falls between two greetings can still drop the frame or the reply, which TCP sends again 200 ms later.
Every process of the bank then sees just what it would if the provider had dropped that packet, so excusing one would excuse the other. `TestAnOutageThatLosesOnlyTheFrameIsNotClaimed` is expected to fail.
The gap is wider for a direct worker far back in a queue, which looks seldom. One in a crowd or with a full window sends no such greetings, since they would add to an overload.
