# Any client's key can pose as an agent

**Open.** It was found by reading, in an independent review.

**How it shows.** A server shows the certificate of an ordinary reader, worker or operator at an agent's address. A worker takes it for its agent, and sends it its calls with their names and values. It is then a [dishonest agent](../../docs/workers.md#what-needs-an-honest-agent). So one stolen key and a place on the path are enough. By reading, the check knows nothing of revocations either, the packages have the same one, and so has the book's client.

**Cause.** An agent is enrolled with `--role worker`. Nothing in its certificate or in the cluster file tells it from any other worker.

**The attempt.** The aim was a check that needs nothing new from agents that serve today. Each of these was worked through against the test's three cases, and none was built.

| check | why it does not close the hole |
|---|---|
| Take only a worker's role. | A worker's key still poses, and agents that run on a reader's or an operator's key would stop. |
| The agent's prefixes must cover the worker's. | An unconfined key passes, as does any other worker of the same bank. An agent may rightly be narrower than its caller. |
| Each proof's session must be of the stream's key. | That stops an impostor that relays, but not one that runs a real agent. And the proof comes after the call has been sent. |
| Go by the certificate's name. | `--name` is optional and free, so today's agents need have none. |
| Keep the key that an address showed first. | The first dial is open, and an agent that gets a new key would lock its workers out. |

**What would close it.** The owner must say which keys are agents: by a mark in the certificate, or a list in the cluster file. Every agent must then be enrolled again before workers insist on it, which takes two releases. A key beside each address in the worker's list would do at once, but only for those who give one.

**Test.** `TestAKeyThatWasNotMeantForAnAgentCannotPoseAsOne`, which is marked as expected to fail.
