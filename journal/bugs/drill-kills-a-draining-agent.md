# The drill took an agent's drain for a slow stop

**Found by** the drill `kill-agent`, whose last phase took 14 s against a target of 6.

**Cause.** The agent waited for something real. The phase was written when `--drain` was 0, and its holder kept its record until it was told of a loss. With the default of 30 s, the agent rightly went on renewing that grant. The drill killed it after 10 s, and the record was free one lease later. So the phase timed a crash, and no orderly stop.

**Fix.** In that phase the holder now has a job of 3 s. It must then commit, which the phase did not ask before, and the agent must end and the waiter be served within the same 6 s. The agent is unchanged.

**Test.** `lockledger drill kill-agent`.
