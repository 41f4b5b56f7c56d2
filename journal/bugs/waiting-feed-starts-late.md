# A wrapper's feed started later the longer it had waited

**Found by** an independent test of the [fix for distant witnesses](far-witness-feed-misses-commit.md).

**How it showed.** An agent was paused for 10 s. Meanwhile a Python worker started feeds with no cursor, and after each call a commit went through another agent. 31 feeds of 32 skipped that commit, with no error. With a pause of 3 s or less, none of 16 did.
On a build whose witnesses' clocks could be set, 20 of 20 also skipped one if a near witness was dead, and a distant one's clock was 200 ms ahead.

**Cause.** The agent moved the start later by two margins, so as to follow every earlier commit: a thousandth of its age, for drift, and the doubt about a majority's clocks. The caller had not waited for either.

**Fix.** For `since_us` there is no margin. Each witness is asked about the latest time that its own clock can have shown at the call, which is when a message sent then would have reached it. A later commit from the agent's machine gets there no sooner.

**Tests.** `TestAPromptStartIsNoLaterForHavingWaited`, and `TestNoOtherWitnessDelaysAPromptStart`, which replaces the test of the majority's doubt. Neither case then skipped a commit, in 32 feeds and 48.

**Cost.** If the clocks truly drift during the wait, the start is off by that much, either way. A margin on the early side would instead give earlier commits to readers whose clocks are right.
