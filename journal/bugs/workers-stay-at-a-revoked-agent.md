# Workers stayed at an agent whose own key was revoked

**Found by** an independent test of permissions. No release had it.

**How it showed.** Once an agent's key was revoked or had expired, each call of its workers gave `ErrDenied` for good, though another agent was sound. To revoke its key is just what one does to a suspect agent.

**Cause.** The agent still answered, and the refusal even had a proof. So no rule for moving applied.

**Fix.** At the first such refusal the agent says `Stopping` to all its callers, and refuses new ones. It leaves the proof out of a refused read or acquire, so that call moves too.
A write keeps its proof, since "denied" tells more than "unknown". The agent then probes the cluster each second, and takes callers again once it is served. No worker had to change, in any language.

A revoked agent that lied could still refuse its workers' calls, [until they learnt to leave by themselves](../choosing-an-agent.md).

**Test.** `TestWorkersLeaveAnAgentWhoseKeyIsRevoked`, which failed before.
