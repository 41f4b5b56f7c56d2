# Idle connections made the agent refuse calls

Found by reading the [fix for an agent that ran out of files](agent-jams-on-open-files.md), which caused it.

**How it showed.** With 128 open files, callers that each kept a connection after one call were refused before the 100th, though nobody waited. The last release served until no file was left.

**Cause.** An idle connection never ended, and counted towards the three quarters.

**Fix.** When a new connection is beyond that share, the agent closes those that have had no call for a second, and counts their files as free.
A timeout for all would cut callers off while there are files to spare.

**Test.** `TestAgent/idle_connections`.

**Cost.** While files are short, a call that is sent just as its idle connection is closed gets no reply, so its outcome is unknown.
