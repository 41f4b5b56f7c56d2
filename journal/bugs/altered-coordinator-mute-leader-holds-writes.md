# mute-leader-holds-writes

An independent test with an altered coordinator found it. Each write was held for 2.6 s with no record.

**Cause.** Witnesses judged only a leader whose heartbeat they heard.

**Fix.** Any message counts. The check stays, so that a crash earns no record. It costs one store for each message.

**Test.** `TestALeaderWithoutAHeartbeatIsRecordedAndReplaced`. [excuses.md](../excuses.md) has the shared cause and what is left.
