# A lie in a large delivery convicted nobody

Found by an independent reading of the manual, as [a contradiction](../contradictions.md).

**How it showed.** A leader padded a false delivery to 9 MiB. The worker refused it and kept the proof, but no witness got one, and the leader led on.

**Cause.** A proof holds the whole delivery, which may be 64 MiB, and a client's message at most 8. Such a proof would have failed further on too: between witnesses
near 64 MiB, and in `evidence export` from 48 MiB, since that sends it as base64.

**Fix.** A witness fetches a larger piece in portions of 4 MiB, from a client or a peer, and sends it to other shards in the same way. It assembles one piece at a time for each key.
`evidence export` asks for a piece in two halves. Raising the clients' limit lost, since each link could then pin 64 MiB.

**Tests.** `TestALieInALargeDeliveryConvicts` in the simulator, and `TestTheLargestProofReachesAWitnessAndIsExported` on real processes.

**Cost.** Two new messages, so upgrade the witnesses before the clients. A proof of 64 MiB takes 16 round trips and the link's time, which on a slow link is more than 2 s.
A report over 8 MiB, which convicts nobody, still stays with its client.
