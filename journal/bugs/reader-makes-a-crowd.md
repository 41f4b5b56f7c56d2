# Readers' sessions helped a leader to starve a holder

Found by reading, in an attempt on the client with a provider's keys ([provider-keys.md](../provider-keys.md)).

**How it showed.** In the simulator, a holder's frame shared one batch with those of 100 readers' sessions. The leader then ignored the holder and the witnesses' offers.
Leases of 2 to 3 s were lost, which were kept without the readers. The holder was told in time.

**Cause.** A client takes the depth of a batch's tree for the size of the crowd, and in a crowd it waited two renewals before it turned to the witnesses. Replacing the leader then took too long.

**Fix.** A holder waits only as long as leaves 1.5 s of its trust for that. Sessions that hold nothing, and leases of 5 s or more, wait as before, which [thousands of clients need](../many-clients.md).

**Test.** `TestACrowdHelpsNoLeaderToStarveAHolder`, with leases of 2 to 5 s.

**Cost.** A crowd of holders with short leases relays sooner after a pause. That was not measured.
