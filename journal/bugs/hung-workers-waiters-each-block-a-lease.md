# Each waiter of a hung worker blocked its record for a whole lease

**Found by** an independent test.

**How it showed.** A stopped worker with 12 waiters for one record blocked it for 66 s behind an agent, and for 5 s directly.

**Cause.** The agent timed each grant by itself, and never asked whether the stream was silent.

**Fix.** If a hold lapses on a stream on the network that has been silent for half of it, the stream's waiters leave too. A whole hold of silence would often take two, since a stamp may follow the last renewal. They get the reason on which workers of every language queue again.

**Test.** `TestCallersOnTheNetwork`, in "leave together when silent". The case above now takes 5.5 s.

**Cost.** A worker that wakes has lost its places, and its waiting writes are unknown.

**What is left.** Local streams are spared, since their callers need send nothing while they wait.
