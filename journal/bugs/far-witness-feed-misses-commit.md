# With one distant witness, a feed skipped the commits just after its call

**Found by** an independent test of the feed's start, with a proxy in front of one witness.

**How it showed.** One of three witnesses was 15 ms away each way, and nothing had failed. A program started a feed with no cursor, and a commit followed at once. The feed skipped it with no error: 20 times of 20 in Go and in Python, and 19 in TypeScript. With no delay, none of 60 did. A Go program whose cores were all busy skipped one in about 230.

**Cause.** A reader asks the witnesses where their logs stood at its call, and knows their clocks only to within a trip. So that its cursor follows every earlier commit, it moves the instant later by its largest doubt. The near majority commits in much less than that.
This is right for `Cursor`, whose caller is still waiting then. But `Changes` had already returned.

**Fix.** Go's `Changes` waits until its start is found, or for a second. The start is then within the call.
A TypeScript generator cannot wait. So for `since_us`, which both wrappers give, the agent used the doubt of each shard's nearest majority, and [now uses none](waiting-feed-starts-late.md). `Cursor` keeps the largest doubt.

**Tests.** `TestADistantReaderMissesNoCommitThatFollowsItsCall` and `TestNoOtherWitnessDelaysAPromptStart`. The first case then skipped none in 120 feeds.

**Cost.** `Changes` without a cursor takes a few round trips, and a second in an outage.

**What it left.** A wrapper's start could still be late by the agent's trip to a majority. That was [mended later](distant-wrapper-feed-skips-commits.md). `cursor` is exact.
