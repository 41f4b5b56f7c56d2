# A large read through gateways restarts until it fails

**Found by** an independent test of gateways.

**How it showed.** A read of 16 MB at 50 Mbit/s failed after 30 s and 381 MB of traffic through two healthy gateways. Directly it took 2.7 s.

**Cause.** There were two. Reading the code found the first: a worker took a reply that was still arriving for a silent gateway, and each move began the reply anew.
With that mended the simulator passed, and the real read still failed, after 959 MB. `newConn` gave a gateway a client's limit of 8 MiB on its links to workers too, so any longer reply closed the link.

**Fix.** A gateway has a server's limit towards its workers. A worker counts bytes from its carrier as an answer, and likewise the leader's word that [a long reply is coming](large-reply-delays-gateway.md).
Meanwhile it asks the witnesses only for short replies, as a direct client does. A gateway can feign both signs, so they count for 2 s for each record that the worker awaits, which is what the slowest link would need.

**Tests.** `TestAGatewayPassesOnAReplyOfOver8MiB` on real processes, and `TestLargeRepliesCrossAGatewayOnceAndCostNoLock`. The read of 16 MB now takes 2.9 s and 34 MB, which is one copy on each of two links.

**Cost.** A gateway or leader that sends slowly on purpose can hold a call up for those 2 s a record.
