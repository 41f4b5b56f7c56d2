# Requests over a limit flooded the log, and `TryAcquire` blocked

Found by an independent test of the Go client.

**How it showed.** 45 large `Apply`s beyond a client's limit were refused and sent again in every round, and each witness wrote up to 150 MB a second. That client's `TryAcquire` and `List` blocked.

**Cause.** `Overloaded` was answered by sending the request again at once, whatever its verb.

**Fix.** A `Try` ends with `ErrBusy`. Others wait in the client. Each time, it sends twice as many as were taken the time before, and at least a frame's worth. While none is taken the pause doubles up to a second.

Sending one whenever another of the session's requests ends is simpler, but a client with busy small calls would flood the log as before. A fixed pause would slow a client that is only at its limit for a moment.

**Test.** `TestRequestsOverALimitWaitQuietly` in the simulator. Before, it sent 2,845 frames in 5 s, and it now allows 10.

**Cost.** After a long wait, refused requests start up to a second late. `TryAcquire` can give `ErrBusy` for a free record while its client is over a limit.
