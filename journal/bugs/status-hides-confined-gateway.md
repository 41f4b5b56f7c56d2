# An operator cannot see a confined gateway's state

**Found by** an independent test of permissions.

**How it showed.** A working gateway for one bank was "ready" in that bank's `status`, and "unreachable" in the operator's.

**Cause.** `askGateway` dials like a worker, and so demands that the gateway's prefixes cover the asker's. An operator is never confined, so they never do.

**Fix.** A question about its state has no record, so any enrolled gateway may be asked. `status` adds that the profile cannot use that gateway, which keeps it of use for checking a client's list.

**Test.** `TestStatusShowsAGatewayThatTheProfileCannotUse`.
