# A command took 9 s to give up on silent witnesses

Found by an independent test of the connectors.

**How it showed.** With most witnesses paused and the leader alive, a command without a timeout gave up after 9 s. The manual says 3.

**Cause.** A command checked its shard twice, 1.5 s apart. Each check waited 2 s for a silent witness, and closing the client waited 2 s for its releases.

**Fix.** A check for silence starts after half a second, beside the others. If most witnesses say nothing for its 2 s, nor in the half second that is left, the command ends. A command that was itself paused
finds that check overdue, and ignores it. After finding its shard down, a command waits only 100 ms for its releases.

**Test.** `TestCommandsGiveUpSoonOnSilentWitnesses`.

**Cost.** A command that waits for half a second asks each witness for its status once more.
