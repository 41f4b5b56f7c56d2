# A revoked key commits a held grant through an agent that is cut off

This is what the fix of [revoked-key-served-by-agent](revoked-key-served-by-agent.md) has left. **It is open.**

**How it shows.** An agent is paused while a key is revoked, and then cannot reach the witnesses. The key's holder commits, and the commit is saved when they answer again.

**Cause.** The agent cannot tell that from an outage, in which a commit must go to the session before the grant runs out.

**What failed.** At first every commit waited for the witnesses' word on its key. That [dropped the marks of jobs](short-outage-drops-a-mark-behind-agent.md) in an ordinary outage, so that they ran twice, which is worse.

**What to try.** The session could keep a commit back without giving up its locks, until the agent lets it go.

**Test.** `TestARevokedKeyCommitsNothingThroughAnAgentThatIsCutOff`.
