# The wrappers took a refused `Watch` for a lost grant

Found by an independent test of the fix of [agent-jams-on-open-files](agent-jams-on-open-files.md), which brought it about.

**How it showed.** 300 jobs were granted together through an agent with 256 files. It refused some of their `Watch` calls, and those jobs were run again. None was saved twice.

**Cause.** Both wrappers set `lost` however `Watch` ended, though agent.proto says to open another.

**Fix.** After the agent's own `unavailable` they keep the grant, and ask again about as often as they renew. The time that was promised protects the holder meanwhile.
A `Watch` that gets no answer still counts as a loss. To go on would turn the next commit from "nothing was written" into an unknown outcome, which a job without an id cannot repeat.

**Test.** One in each wrapper's tests, with a `Watch` that is always refused. Both failed before.

**Cost.** None.
