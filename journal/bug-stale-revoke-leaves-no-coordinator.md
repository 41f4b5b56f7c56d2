# A revocation from an old cluster file left no coordinator

Found by an independent test of the operator's tools. It is what the fix of [two-revokes-leave-no-coordinator](bug-two-revokes-leave-no-coordinator.md) had missed.

**How it showed.** One operator's file was from before the second coordinator was enrolled. That operator revoked the second while another revoked the first, and both orders went through.

**Cause.** `revoke` took a key that its file lacked for a client's, and so neither waited for its turn nor looked for a successor.

**Fix.** It asks the witnesses of shard 0 whom they hear. If its file lacks one of those, it treats the key as that one's.

**Test.** `TestARevocationFromAnOldClusterFileTakesItsTurn`, which failed before.

**Cost.** Revoking a client takes a question more, which is 2 s if a witness hangs. From such an old file it also takes a turn, and is refused while a shard is down.
