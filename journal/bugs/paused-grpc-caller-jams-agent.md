# A paused gRPC caller kept the agent's room for replies

Found by an independent test of the fix of [agent-replies-unbounded](agent-replies-unbounded.md), which brought it about.

**How it showed.** While one gRPC worker was stopped with 160 MiB of replies due, other callers' large reads hung. Over HTTP/1 they worked again after the promised 30 s.

**Cause.** On HTTP/2 a write deadline only queues a reset of the stream, and the handler returns once that is written. The connection's one writer was blocked on the full socket.

**Fix.** A connection that takes no byte for those 30 s is closed, by net/http's `WriteByteTimeout`.

**Test.** `TestAPausedGRPCCallerLosesItsRoom`, which timed out before.

**Cost.** Such a caller loses its other calls on that connection too.
