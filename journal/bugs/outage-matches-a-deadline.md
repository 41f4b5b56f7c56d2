# An outage's error passes for the caller's deadline

**Found by** an independent test of the Go client.

**How it showed.** With all packets lost, `List` and `Cursor` gave `ErrUnavailable` after 30 s. It also matched `context.DeadlineExceeded`, though their context had no deadline.

**Cause.** `askWitnesses` and the feed's `retry` wrap the last dial's error, and a timeout from package net can match that value.

**Open.** No fix has been tried.

**Case.** [test/known/outage-matches-a-deadline](../../test/known/outage-matches-a-deadline)
