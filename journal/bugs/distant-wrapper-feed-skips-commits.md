# Through a distant agent, a wrapper's feed skipped a commit that followed its start

**Found by** an independent test, with 200 ms each way between an agent and the nodes.

**How it showed.** A Python worker called `changes` with no cursor, and then paid through an agent beside the nodes. 15 feeds of 15 never gave that payment, and gave no error.

**Cause.** The wrappers return at once, and send the time of their call as `since_us`. The agent knows a witness's clock only to within a round trip, and asked about the latest time that it can have shown. A commit from a nearer machine is saved before that.

**Options.** The doubt cannot be removed, so it must fall on one side.

| option | outcome |
|---|---|
| Wait for the cursor in `changes`, as Go does | Exact on both sides. But TypeScript's call returns a generator and cannot wait, and Python's would need a fallback while the agent is away. |
| Trust the agent's time of day where it fits the readings | Exact with right clocks. A clock that is 50 ms ahead skips again. |
| **Ask about the earliest time** | Nothing is skipped, whatever the clocks show. The feed may begin with a commit from just before the call. |

**Fix.** All doubt now goes on the early side, in three places:

- The agent asks about the earliest time. That includes a thousandth of the wait for drift, which [an earlier fix](waiting-feed-starts-late.md) had left out, and which could also skip.
- A wrapper whose clock plainly differs from the agent's took the nearest time that its reading of `Stamp` allowed. With a clock that is ahead, that was the latest. It now takes the earliest. On TCP it always does, since the agent may be on another machine, whose clock differs by less than a reading can show.
- The start must still be a cut, or a transfer across shards could be torn. It is found by reading from a first bound to a second, and the first must cite nothing beyond the second. So the first moves back by the largest doubt of any witness.

**What I first missed.** A shard that answers only after an outage has more doubt than the others had, so their first bounds can cite a batch that its second leaves out. Such a shard is now also asked about the latest time. If it made a batch within its doubt, all shards are asked again, and one that has forgotten gives a gap. A shard that was down at the call made none, so it costs no gap.

`age_ms` alone stays on the late side. Its caller is still waiting, and the wrappers' `cursor` relies on it to follow every earlier commit.

**Tests.** `TestADistantAgentMissesNoCommitAfterTheTimeThatItIsGiven`, `TestAPromptStartLeavesOutNoBatchOfALateShardThatAnotherMayCite`, and "changes skip nothing though the clock is ahead and every call is slow" and its like on TCP, in both packages.
Older tests had the doubt on the late side. The two in `moment` now expect the early times. The wrappers' two tests of a delayed start paused for 0.5 s between the call and the commit that must appear. That pause now lies between the commit that must not appear and the call.

**Cost.** A wrapper's feed without a cursor may give a commit that was acknowledged within a trip, and a thousandth of any wait, before its call. `changes(prefix, cursor())` is exact.
