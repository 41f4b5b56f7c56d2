# closed-clients-lock-out-their-key

**Found by** an independent test of shards. After some 300 short-lived clients had each made one large transfer, their key got nothing from the home shard.

**Cause.** A `Forget` waits 50 ms for a frame, and `Close` did not wait for it. The home kept each commit for its lease, charged to the key.

**Fix.** `Close` sends its forgets at once, and waits for their certificate. For clients that die instead, remembered commits [no longer refuse requests](failed-shard-blocks-client-on-healthy-shard.md), and are restated after a second once they take half their pool.

**Tests.** `TestCloseLeavesNoCommitRemembered`, `TestCommitsThatCrowdTheirPoolAreRestatedWithoutWaitingForALongLease`.

**Cost.** `Close` may take one more round just after a transfer.
