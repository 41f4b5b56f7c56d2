# With a limit on sockets, the TypeScript wrapper paid twice

Found by an independent test of the wrappers.

**How it showed.** A program had set `http.Agent.defaultMaxSockets`. One of its connections broke before the reply to an `apply` without an id, and the wrapper sent that saved write again.

**Cause.** The limit applied to the wrapper's own pool too. A request that has queued there gets a connected socket, but neither `reusedSocket` nor a `connect` event, so it never counted as sent.

**Fix.** The wrapper asks the socket whether it is connected. Its pool also has no limit, whatever the default is, so that a commit cannot queue behind its waiters. Python opens a connection for each call, and has no pool.

**Test.** "a write is not sent again under the program's limit on sockets".

**Cost.** None.
