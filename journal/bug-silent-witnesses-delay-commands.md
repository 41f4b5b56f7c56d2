# A command takes 9 s to give up on silent witnesses (open)

Found by an independent test of the connectors.

**How it shows.** With most witnesses paused and the leader alive, a command without a timeout gives up after 9 s. The manual says 3, which holds if they refuse connections.

**Cause.** A command checks its shard twice, 1.5 s apart. Each check waits 2 s for a silent witness, and closing the client waits 2 s for its releases.

**No fix was built.** All three waits would have to fit in 3 s. A check of a second fails on a healthy link with a round trip of 250 ms, a single check fails a waiter that was paused during it,
and `add` needs the last wait to learn its outcome.

**Test.** `test/known/silent-witnesses-delay-commands`.
