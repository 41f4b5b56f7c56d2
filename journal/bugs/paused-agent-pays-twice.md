# A paused agent paid a redelivered job twice

Found by an independent test of the clients.

**How it showed.** A paid job was delivered again just before the retention ended, and lay for 70 s in the socket of a paused agent, which then paid it.

**Cause and fix.** See [wrapper-retry-pays-redelivery-twice](wrapper-retry-pays-redelivery-twice.md). For callers that give no time, see [abandoned-apply-pays-twice](abandoned-apply-pays-twice.md).

**Test.** `TestARetryKeepsItsFirstTrysWatchOnTheID`.
