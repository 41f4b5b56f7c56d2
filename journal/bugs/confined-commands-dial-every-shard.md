# A confined command dialled every shard at once, and waited for one that hung

**Found by** an independent test of the fix for [unnoted-narrowing-misses-shards](unnoted-narrowing-misses-shards.md), which brought it.

**How it showed.** With 32 shards on four busy cores, a confined `put` took three to four times as long as another. A wave of 40 had failures after 20 to 30 s, directly and behind gateways. Before that fix all 40 were done in 4 s.
And if a shard that a confined client never used hung within 5 s of its start or renewal, `Close` took 2 s.

**Cause.** The client started all its sessions at once, to show each shard its certificate. `Close` also starts any that is missing, and that then dialled.
In the hung shard the leader gave a receipt for the session's last report, and `Close` waited to hand the witnesses its evidence of that.

**Fix.** The client goes to one shard after another, from a random one, and waits up to a second for each. A session that `Close` starts is closed before it can dial.
`Close` leaves a session that has only shown a certificate as soon as an answer is overdue. The same wave then had no failure and took 5 s, and `Close` took at most 0.3 s, or 0.8 s behind a gateway.

**Tests.** `TestACertificateIsShownToOneShardAtATimeAndPastOneThatIsDown` and `TestCloseDoesNotWaitForAHungShardThatWasOnlyShownACertificate`. The wave itself has none, since it depends on the machine's speed.

**Cost.** A certificate that nobody has handed in reaches the last shard later, and a short command shows it to few shards. Evidence from an unused shard that hangs may stay only in the profile.
