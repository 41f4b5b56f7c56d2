# mute-leader-cannot-be-ousted

An independent test with an altered coordinator found it. A leader served nobody and kept the lead.

**Cause.** Witnesses judged only a leader whose heartbeat they heard.

**Fix.** Any message counts. The check stays, so that a crash earns no record. It costs one store for each message.

**Test.** `TestALeaderWithoutAHeartbeatIsRecordedAndReplaced`. [excuses.md](../excuses.md) has the shared cause and what is left.
