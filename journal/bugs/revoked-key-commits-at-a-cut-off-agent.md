# A revoked key committed a held grant through an agent that was cut off

**Found by** reading what the fix of [revoked-key-served-by-agent](revoked-key-served-by-agent.md) had left.

**How it showed.** An agent was paused while a key was revoked, and then could not reach the witnesses. The key's holder committed, and the commit was saved when they answered again.

**Cause.** The agent cannot tell that from an outage. A commit that waited outside the session lost its grant when the lease ran out, which [dropped the marks of jobs](short-outage-drops-a-mark-behind-agent.md). So after a second of silence the agent let any commit go.

**Fix.** The session takes the commit at once, but frames it only when the witnesses have confirmed its key (`session/withhold.go`). Meanwhile the end of the lease does not make the session give the request up. That is safe, because the holder has finished: to the log it is a commit that was slow on its way, which is refused if its locks have passed on. The two excuses, a second of silence and the grant's last 200 ms, are gone.

A commit across shards waits at its home. Its pins must outlast the lease too, or the session would orphan them first, and the witnesses would abort the transfer. The agent also goes on asking about a key whose caller has gone, since a mark may still wait for it.

**Test.** `TestARevokedKeyCommitsNothingThroughAnAgentThatIsCutOff`, and for the other side `TestMarksThatWaitForTheWitnessesWordOutlastTheirLease`. Each has a grant in one shard and one across two.

**Cost.** A commit that comes 2 s or more into an outage now stays in the agent until that ends. So it is lost if the agent ends first, where a node might have had it. Its caller has then been told that the outcome is unknown. If the shard serves and yet no witness confirms the key for 30 s, the commit is dropped, since others wait for its locks.
