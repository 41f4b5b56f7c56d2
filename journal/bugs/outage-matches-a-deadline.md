# An outage's error passes for the caller's deadline

**Found by** an independent test of the Go client.

**How it showed.** With all packets lost, `List` and `Cursor` gave `ErrUnavailable` after 30 s. It also matched `context.DeadlineExceeded`, though their context had no deadline.

**Cause.** `askWitnesses` and the feed's `retry` wrap the last dial's error, and a timeout from package net can match that value.

**Fix.** Both keep only the text of a timeout, unless the caller's context has ended (`ask.Untimed`). It costs nothing.

**Test.** `TestAnOutageIsNotTheCallersDeadline`, for the feed.
