# A wrapper's feed skipped the commits made while it waited for its agent

**Found by** an independent test of the clients, with restarts of the agent.

**How it showed.** A Python program called `changes("acct/")` while its agent was restarting. A second later a command made a payment. The reader gave every commit from the agent's return on, but neither that payment nor an error. A paused agent did the same.

**Cause.** The agent took "now" to be when it read the request. It [waits out an outage of the cluster](agent-changes-silent-in-outage.md) so that no caller has to ask again, but both wrappers do ask again if the agent itself is away or full. They also sent nothing until the first commit was asked for, and Go's `Changes` likewise started only with its loop.

**Fix.** `ChangesRequest` has `age_ms`, and the agent gives the cursor of that long ago, as a Go reader finds its start after an outage. The wrappers count the age from the call of `changes` or `cursor`. They read it only once the agent has answered a `Stamp`, so it includes a pause or a wait for a socket. Go's `Changes` notes the time of its call.

An age needs no common clock. It is rounded down and leaves out the request's own journey, so the start is never before the call. A time of day would have needed no `Stamp`, but a program whose tests fake the clock would get a gap.

**Tests.** `TestChangesStartAtTheCallAndNotAtTheLoop` in Go, `test_changes_start_at_the_call_though_the_agent_is_away` in Python, and "changes start at the call though the agent is paused" and "restarted" in TypeScript.

**What failed.** Another fix, made at the same time, had `Changes` read the clock in its loop again. The Go test showed that in the next full run.

**Cost.** One more call to the agent for each start from now. If the agent was away for longer than a busy shard remembers, the reader gets the reason `gap`, where it used to skip.

**What it left.** A pause between the reading of the age and the agent's reading of the request still moved the start. That was [mended later](busy-worker-feed-misses-commit.md).
