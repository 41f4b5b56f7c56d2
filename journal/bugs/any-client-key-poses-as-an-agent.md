# Any client's key could pose as an agent

**Found by** reading, in an independent review.

**How it showed.** A server showed the certificate of an ordinary reader, worker or operator at an agent's address. A worker took it for its agent, and sent it its calls with their names and values. It was then a [dishonest agent](../../docs/workers.md#what-needs-an-honest-agent). So one stolen key and a place on the path were enough.

**Cause.** An agent is enrolled with `--role worker`. Nothing that a worker checked told it from any other worker.

**What failed.** The first aim was a check that needs nothing new from agents that serve today. Each of these was worked through against the test's three cases.

| check | why it does not close the hole |
|---|---|
| Take only a worker's role. | A worker's key still poses, and agents that run on a reader's or an operator's key would stop. |
| The agent's prefixes must cover the worker's. | An unconfined key passes, as does any other worker of the same bank. An agent may rightly be narrower than its caller. |
| Each proof's session must be of the stream's key. | That stops an impostor that relays, but not one that runs a real agent. And the proof comes after the call has been sent. |
| Keep the key that an address showed first. | The first dial is open, and an agent that gets a new key would lock its workers out. |

**Fix.** From rules 6 on, a worker in any of the four languages demands [an agent's name](../naming-agents.md) in the certificate.

**Test.** `TestAKeyThatWasNotMeantForAnAgentCannotPoseAsOne`, and in each package the test that only an agent of this cluster passes for one.

**Cost.** An agent that was enrolled under another name, or none, must be enrolled again before the rules rise.

**What is left.** A worker whose newest cluster file has rules 5 takes any client's key, as before. A worker does not learn that an agent's key is revoked, so a thief of that key still sees the calls that reach it. The book's client takes any key that may read everything, which learns nothing from a question.
