# The agent's `List` ignored its limits and its stopping

Found by an independent reading of the agent.

**How it showed.** A full agent, and one that had got SIGTERM, still answered `List`. Nothing bounded the pages that gRPC callers had not read.

**Cause.** `List` holds no lock, so it bypassed the table that counts open calls.

**Fix.** It takes the path of `Get`.

**Test.** `TestAgent/limit` and `TestAgent/stopping`, which failed before.

**Cost.** A listing counts against `--max-grants` while its page is fetched.
