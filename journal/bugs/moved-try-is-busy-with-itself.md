# A try that moved to another agent was told busy by itself

**Found by** [an independent check](../independent-check-0.6.0.md), once in its record. No release had it.

**How it showed.** An agent granted a `TryAcquire`, and the stream ended before the answer arrived. The call moved on, and gave `ErrBusy` for a record that nobody else wanted.
A job that takes busy for "another worker has this in hand" would then be done by nobody.

**Cause.** An agent keeps a grant for as long as it has promised, and a dead agent's session for its lease. The busy was proved, but a proof does not name the holder.

**Fix.** Once an attempt has been sent, a later one can give the grant, but its busy becomes "unavailable". Python, TypeScript and Java had the same fault twice:
in the move, also back to a local agent, and in `update`, which repeats what is unavailable. An attempt that never left, or was refused as full or frozen, does not count.

**Rejected.**

- *Never move a try.* Most moved tries find their records free, and would fail for nothing in each rolling restart.
- *Wait until the first attempt has lapsed.* That takes up to a minute, in a call that promises not to wait.
- *Tell the holders apart.* The log would need a nonce for each ticket, which is state for every grant.

**Tests.** `TestATryThatMovesIsNotToldBusyByItself`, which gave `ErrBusy` before, and one of the same name in each package.
