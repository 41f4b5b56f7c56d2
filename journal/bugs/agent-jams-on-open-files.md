# Waiters used up the agent's open files

Found by an independent test of the connectors.

**How it showed.** With a limit of 1,024 files and 1,200 callers waiting for one record, no job ended in a minute. The holder's `Commit` was never accepted.

**Cause.** On HTTP/1 each waiting call keeps a connection, and only `--max-grants` bounded them.

**Fix.** The last quarter of the files is for calls that end at once, and half of that quarter for `Watch` too. Other calls on such a connection are `unavailable`, and it is closed after
its reply. Nothing is counted: the kernel gives out the lowest free descriptor, so a connection's own number says how many are in use, the links to the cluster included.

Capping `--max-grants` at a third of the limit was the other way. It would refuse gRPC callers, who need no file for a call, and would miss idle connections.

**Test.** `TestAgent/few_open_files`, which timed out before.

**Cost.** An agent takes three quarters as many waiters over JSON as it has files.

## It came back now and then

The reproduction still failed in three runs of eight, and we blamed a busy machine each time. The cause was ours: the wrappers tried again after a fixed 0.1 s.
So 900 callers that a full agent had refused left their own Python process time for two or three jobs a second. With pauses that double up to 2 s, 644 jobs took 13 s, where 172 had taken 61.
