# The rules rose past an unnamed agent that was stopped

**Found by** an independent test. [Naming agents](../naming-agents.md) had caused it.

**How it showed.** `members submit` refused while an agent without an agent's name ran, but raised the rules while it was stopped. Its workers then refused it.

**Cause.** A witness remembered for good that the agent's key knows rules 6. It forgot the report of the missing name when the link ended.

**Fix.** A witness remembers the keys whose last report lacked the name, and gives them along with the keys that it has not seen. So they count only if they are in `clients.txt`, and an agent that is gone for good is passed over by deleting its line or revoking it. An agent now always reports before a rise, even with no callers, so that the witnesses learn when it has got its name.

**Test.** `TestTheRulesRiseOnlyOnceEveryKeyIsSeenAndEveryAgentNamed` now kills the agent, and starts it again.

**Cost.** Until the rules rise, an idle agent has one more link to each witness of the first shard. An agent that is enrolled again while it is stopped must be started before `submit`.

**What is left.** The first report comes a second after the start, so an agent that has never run that long on the new release is missed. Witnesses that have all restarted know neither the name nor the key, so `submit` refuses unless another program has used that key since.
