# A worker's own outage is claimed against the provider

**Found by** an independent test of claims.

**How it showed.** One worker lost its whole network five times for 0.8 s, while another was served promptly. The claim charged the coordinator with five late replies.

**Cause.** A claim checks that the witnesses were fit, and deducts pauses of the worker's process. Nothing records that the worker could reach no witness either.

**Fix.** A session already greets the witnesses once a frame has waited for 150 ms. If neither a majority nor the leader answers in another 150 ms, it reports all the time since it last heard either as time away. Gateways do the same.
That time may reach back into laps that have been sent, so `core.AddLap` moves the excess into those. No format changes.

**Test.** `TestTheBanksOwnNetworkOutageIsNotClaimed`, for a worker and for a gateway. The fix sends no new message.

**Left.** An outage that is over before the greeting looks exactly like a slow link to the provider. Seeing it would take a greeting with every call.
Even that would miss an outage that drops only the frame, which TCP sends again 200 ms later. No fix has been built.
`TestTheBanksOwnShortOutageIsNotClaimed` is expected to fail for that: 119 ms of an outage of 200 are charged.

An independent test of gateways found two more forms in the simulator. A gateway whose workers only wait has no frame out, so an outage of 400 ms was charged for a grant: `TestAGatewaysOwnOutageDuringAWaitIsNotClaimed`.
And now that [later rounds count](claim-misses-later-rounds.md), an outage of 150 ms is charged in those too. Outages of 1 s and 3 s were charged in no case.
